# A swap took the original's password without its lock or expiry

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check of c16ebb60, which introduced it
- Symptom: After the copy was made, the original locks a login and removes its password. After the swap, that login connects with an empty password. An expired password becomes a permanent one.
- Cause: `list_login_passwords()` returned only each hash and its time.
- Fix: A password from the original comes with its lock, expiry, lifetime and `REQUIRE SSL`. The copy's own lock and `REQUIRE SSL` remain.
- Test: `tests/integration/test_replaced_accounts.py::test_swap_takes_a_password_with_its_restrictions`
- Cost: None.
