# A wait behind `LOCK TABLES` ended at `innodb_lock_wait_timeout`

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/table_lock_wait_uses_row_lock_timeout.py`
- Found by: the independent check of transactions and DDL
- Symptom: A plain `SELECT` got error 1205 early.
- Cause: A statement had one timeout for all locks.
- Fix: Locks on tables and names use `lock_wait_timeout`, and row locks the other.
- Test: `tests/integration/test_metadata_locking.py::test_table_lock_wait_has_its_own_timeout`
- Cost: None.
