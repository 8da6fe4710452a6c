# `CREATE TABLE … SELECT` ignored `innodb_lock_wait_timeout`

- Status: fixed
- Kind: hang
- Reproducer: `transactions/create_table_select_ignores_row_lock_timeout.py`
- Found by: the independent check of transactions and DDL
- Symptom: It waited for a row until `lock_wait_timeout`.
- Cause: That of `table_lock_wait_uses_row_lock_timeout`.
- Fix: The same.
- Test: `tests/integration/test_metadata_locking.py::test_create_table_select_uses_the_row_lock_timeout`
- Cost: None.
