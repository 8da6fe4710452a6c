# `account recover` ignored the archive's snapshot if the witness's log was damaged

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for needless snapshots](recover_restores_snapshot_despite_complete_logs.md)
- Symptom: After `log discard --archive` without a standby, the owner is lost and the witness's log is damaged. A recovery ignores the archive's snapshot. The command reports a possible loss.
- Cause: `prepare_recovery()` returns for an incomplete owner, and nothing falls back to the snapshot after a failed transfer.
- Fix: The recovery [decides after its transfers](../recovery.md#the-decision), for an incomplete or outdated owner too. An outdated owner and an undecided account had never got the snapshot.
- Test: `test_recovery_uses_the_snapshot_for_a_damaged_log` in `tests/faults/test_recovery_from_archive.py`, and `tests/faults/test_recovery_sources.py`
- Cost: A recovery that needs the snapshot asks the witnesses twice, so a silent one costs 10 s instead of 5 s.
