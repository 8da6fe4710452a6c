# `restore --password` dropped `REQUIRE SSL`

- Status: fixed
- Kind: security
- Reproducer: `guards/restore_with_password_drops_require_ssl.py`
- Found by: The independent check "operator's tools".
- Symptom: The copy's main login worked without TLS.
- Cause: The option replaced all of the login's credentials.
- Fix: It replaces only the password, as `account password` does.
- Test: `tests/integration/test_restored_accounts.py::test_new_password_keeps_require_ssl`
- Cost: None.
- Stored data: An account restored with `--password` lost its main login's `REQUIRE SSL`, lock and password
  lifetime. Set them again with `ALTER USER`.
