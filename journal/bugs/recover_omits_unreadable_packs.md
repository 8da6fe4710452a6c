# `account recover` omitted the archive if it could list the packs but not read them

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: While S3 answered reads of packs with 503 or 403, a recovery succeeded without the archived commits.
- Cause: Each error of `find_state()` counted as an archive that cannot be listed, although it also reads the packs' indexes.
- Fix: An error after the account's listing fails the recovery, unless an object is damaged or missing.
- Test: `test_recovery_fails_if_listed_packs_are_unreadable` in `tests/faults/test_recovery_archive_faults.py`
- Cost: One more listing and one more read for each lookup.
