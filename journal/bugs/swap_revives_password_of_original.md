# A swap revives a password that the original replaced after the copy was made

- Status: open
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: After `restore copy --from-account acme`, the original's password is changed. `account drop acme` and `restore acme --from-account copy` bring the earlier one back, without a message.
- Cause: `Restore::replace_logins()` reads the credentials only from its source, which is the copy.
- Fix: Not attempted. The dropped original may be on another server, and no request returns its credentials. The restore would also have to merge the changes that both accounts have made since the copy. Set the passwords again after the swap.
- Test: `tests/integration/test_restored_accounts.py::test_swap_keeps_the_last_password_of_the_original`, expected to fail
- Cost: None.
