# An import revived expired passwords

- Status: fixed
- Kind: security
- Reproducer: `import/import_revives_password_past_its_lifetime.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A password that had outlived its interval worked again.
- Cause: Only `PASSWORD EXPIRE` counted as expiry.
- Fix: The login's interval and `default_password_lifetime` count too. `MAX_USER_CONNECTIONS -1` becomes a lock.
- Test: `tests/imports/test_definitions.py::test_logins_without_access_at_the_source_get_none`
- Cost: An interval that has not ended starts again, with a warning.
