# `restore --snapshot` revived the password of a renamed account

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: After `account undrop --as`, the restore says that the account is not in this cluster, replays no change log, and uses the snapshot's passwords.
- Cause: `find_source()` looked the account up only by the snapshot's name.
- Fix: It also asks the directory for the current name of the snapshot's account identifier.
- Test: `tests/integration/test_restored_accounts.py::test_snapshot_is_continued_by_its_renamed_account`
- Cost: One more read of the directory in that case.
