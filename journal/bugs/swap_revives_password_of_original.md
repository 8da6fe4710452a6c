# A swap revives a password that the original replaced after the copy was made

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: After `restore copy --from-account acme`, the original's password is changed. `account drop acme` and `restore acme --from-account copy` bring the earlier one back, without a message.
- Cause: `Restore::replace_logins()` reads the credentials only from its source, which is the copy.
- Fix: The command reads the password hashes of each dropped account of that name from which the source was restored, with a new admin request, and passes them to the restore. Each login gets the password with the later change time. If the original does not answer, the command says so and goes on. Not covered: the original's locks and dropped logins, whose changes have no time; an original that is purged or renamed, or that a restore has replaced since the copy; and a swap with `account undrop --as`.
- Test: `tests/integration/test_restored_accounts.py::test_swap_keeps_the_last_password_of_the_original` and `test_swap_keeps_the_later_password_of_each_login`
- Cost: The order of two changes depends on the servers' clocks.
