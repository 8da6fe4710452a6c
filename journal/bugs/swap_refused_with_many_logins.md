# A swap was refused if more than about 600 passwords differed

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of c16ebb60, which introduced it
- Symptom: After the original's drop, `restore acme --from-account copy` fails with "the parameters exceed 65536 bytes".
- Cause: The original's passwords are parameters of the restore's admin request.
- Fix: The limit is 1 MiB, which holds a password for each of an account's 1,000 logins.
- Test: `tests/integration/test_replaced_accounts.py::test_swap_takes_the_passwords_of_many_logins`
- Cost: An operator's admin request can take 1 MiB of memory for its parameters' text.
