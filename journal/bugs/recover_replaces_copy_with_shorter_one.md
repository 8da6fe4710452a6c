# `account recover` replaced a copy with a shorter one

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for a missing pack](recover_ignores_snapshot_before_missing_object.md), which caused it
- Symptom: A former owner has an unacknowledged last commit, and the archive lacks a pack whose commits that copy has. The recovery served 2 of its 8 rows, and set the copy aside.
- Cause: The end of the archive's log decided on a restore, but the restore ended before the gap.
- Fix: The restorable state must be ahead of the copy too, and `restore_recovery_copy()` requires the copy's committed sequence. Takeovers were not affected: they require the witness's log to continue the restored state.
- Test: `test_recovery_keeps_a_copy_that_ends_after_a_missing_pack` and `test_takeover_serves_no_state_before_a_missing_pack` in `tests/faults/test_recovery_archive_faults.py`
- Cost: One more lookup before such a restore
