# `restore --snapshot` revived a replaced password while the original was in its grace period

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The new account had the snapshot's passwords, although `NAME~ID` had later ones.
- Cause: The command looked for the original only under the snapshot's name.
- Fix: It also looks for `NAME~ID`, and takes the passwords from there. As before, it replays no change log of a dropped account.
- Test: `tests/integration/test_open_restore_bugs.py::test_snapshot_restore_has_the_password_of_the_dropped_original`
- Cost: Such a restore runs on the dropped account's server.
