# `SET @@tx_isolation` changed the whole session

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/unscoped_transaction_variable_changes_session.sql`
- Found by: interleavings against MariaDB
- Symptom: A session stayed `READ COMMITTED` or read-only.
- Cause: Only `SET TRANSACTION` applied to the next transaction.
- Fix: These variables do too when written with `@@` and no scope. A read-only session also no longer gets `LOCK TABLES … WRITE`.
- Test: `tests/integration/queries/transaction_scopes.sql`
- Cost: None.
