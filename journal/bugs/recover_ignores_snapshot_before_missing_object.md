# `account recover` ignored a snapshot that a missing pack follows

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a review of the fix for a missing pack
- Symptom: The copy ends before an erasure's snapshot, and a pack between that snapshot and the last one is missing. The recovery served the copy as it is, and reported a possible loss.
- Cause: `HistoryArchive::restore_copy()` restored only the latest state, which the gap makes unrestorable.
- Fix: It then restores the snapshot and the commits up to the gap, if those reach the sequence that its caller requires.
- Test: `test_recovery_restores_the_snapshot_before_a_missing_pack` in `tests/faults/test_recovery_archive_faults.py`
- Cost: None
