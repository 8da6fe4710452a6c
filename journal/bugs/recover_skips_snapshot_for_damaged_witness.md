# `account recover` ignores the archive's snapshot if the witness's log is damaged

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for needless snapshots](recover_restores_snapshot_despite_complete_logs.md)
- Symptom: After `log discard --archive` without a standby, the owner is lost and the witness's log is damaged. A recovery ignores the archive's snapshot. The command reports a possible loss.
- Cause: `prepare_recovery()` returns for an incomplete owner, and nothing falls back to the snapshot after a failed transfer.
- Fix: None has been attempted for a takeover that has begun. Without one, the loss came from the fix for needless snapshots, which was undone.
- Test: `tests/faults/test_open_recovery_bugs.py::test_recovery_uses_the_snapshot_for_a_damaged_log[takeover]`, expected to fail. It passed with the trigger left out.
- Cost: None.
