# `account recover` ignores a snapshot that a missing pack follows

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: a review of the fix for a missing pack
- Symptom: The copy ends before an erasure's snapshot, and a pack between that snapshot and the last one is missing. The recovery serves the copy as it is, and reports a possible loss.
- Cause: `HistoryArchive::restore_copy()` restores only the latest state, which the gap makes unrestorable.
- Fix: None yet. [The fix for logs](recover_ignores_archive_with_missing_object.md) does not reach it: `restore_copy()`, which takeovers share, needs an explicit target. That has not been attempted.
- Test: `test_recovery_restores_the_snapshot_before_a_missing_pack` in `tests/faults/test_recovery_archive_faults.py` (xfail)
- Cost: None
