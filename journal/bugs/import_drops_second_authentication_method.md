# An import dropped a login's second password

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: After the import of a login with `IDENTIFIED VIA a OR b`, only one method works, without a blocker or a warning.
- Cause: MariaDB keeps the other methods in `auth_or`, which the check did not read.
- Fix: Such a login is a blocker.
- Test: `tests/imports/test_definitions.py::test_login_with_two_authentication_methods`
- Cost: None.
