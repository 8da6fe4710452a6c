# `restore NEW` forgot `account placement --copies`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The new account had the default number of copies.
- Cause: Only `restore --all` passed the number on.
- Fix: The new account gets the original's number, if the original is in the cluster.
- Test: `tests/integration/test_open_restore_bugs.py::test_restored_account_has_the_originals_number_of_copies`
- Cost: None.
