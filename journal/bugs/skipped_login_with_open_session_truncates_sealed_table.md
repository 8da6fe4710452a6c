# An open session of a skipped login truncated a sealed table

- Status: fixed
- Kind: promise
- Reproducer: `skipped_login_with_open_session_truncates_sealed_table.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: After `ACCOUNT LOCK` or `REVOKE` had removed the blocker, a session from before still ran `TRUNCATE` at the source.
- Cause: `ACCOUNT LOCK` ends no session, and a session keeps its privileges on its current database. The check read only the grant tables.
- Fix: The switch closes the sessions of skipped logins that are granted DDL, and those of every login but an administrator's whose current database is the account's.
- Test: `tests/imports/test_neighbours.py::test_session_with_revoked_access_is_closed`
- Cost: Such sessions must reconnect once.
