# `restore --snapshot` revives a password if the account's replacement was renamed

- Status: open
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: After a snapshot, a restored copy takes over the account's name, gets a new password, and is renamed by `account undrop --as`. A restore of the snapshot has the last password of the dropped original, which its message names as the source.
- Cause: `find_source()` follows the rename only of the snapshot's own account.
- Fix: Not attempted. The directory has neither an account's former names nor its descendants. Asking every renamed account for its origin would not tell a replacement from another copy. Use `--password`, and set the other logins' passwords again.
- Test: `tests/integration/test_replaced_accounts.py::test_snapshot_restore_has_the_password_of_a_renamed_replacement`, expected to fail
- Cost: None.
