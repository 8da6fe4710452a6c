# `account recover` took nothing from an archive with a missing pack

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: One missing pack, even with commits that the copy had, made the recovery omit all archived commits.
- Cause: The lookup required a history that can be restored from a snapshot or from its start.
- Fix: It also returns a history with gaps. The recovery appends the commits up to the first gap after the copy's end.
- Test: `test_recovery_takes_the_commits_beside_a_missing_pack` in `tests/faults/test_recovery_archive_faults.py`
- Cost: Such a history is listed twice.
