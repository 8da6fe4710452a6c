# `--password ''` created a login without a password

- Status: fixed
- Kind: security
- Reproducer: `guards/empty_password_option_disables_authentication.py`
- Found by: The independent check "follow-up of operator leads".
- Symptom: An unset shell variable left the main login open.
- Cause: Only `account password` checked the option.
- Fix: `account create` and `restore` share the check.
- Test: `tests/integration/test_admin_commands.py::test_empty_password_is_refused`
- Cost: None.
- Stored data: A main login that was created with `--password ''` needs no password. Set one with `account
  password`.
