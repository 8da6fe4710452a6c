# A customer could take the login `root`

- Status: fixed
- Kind: security
- Reproducer: `customer_can_create_root_login.py`
- Symptom: An administrator's `mariadb < dump.sql` loaded the dump into that customer's account.
- Cause: A login name selects the account, and any free name could be taken.
- Fix: `access/reserved_names.h` lists the default names of clients and tools, which no new login or account can have.
  A stored one connects only if it has a password, so existing applications keep working. The list cannot cover the
  personal operating system user of an administrator. `restore` can still give an account such a name.
- Test: `tests/integration/test_reserved_logins.py`
- Cost: None.
