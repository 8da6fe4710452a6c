# `account recover` ignored the archive for a set-aside copy that was only outdated

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for set-aside copies](recover_deletes_last_commit_of_set_aside_copy.md)
- Symptom: After an earlier recovery and `log discard --archive`, a recovery on the set-aside former owner ignores the archive's snapshot. The command reports a possible loss.
- Cause: `restore_recovery_copy()` of `dc0253e7` takes `has_diverged` for the operator's choice, but a copy that cannot be compared has that flag too.
- Fix: The record [tells where each recovery ended](../recovery.md#the-decision), so a copy within that end yields to the snapshot.
- Test: `test_recovery_of_an_outdated_copy_uses_the_snapshot` in `tests/faults/test_recovery_from_archive.py`, and `tests/faults/test_recovery_sources.py`
- Cost: None beyond that field.
