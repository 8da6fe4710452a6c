# A locking read returned the new row beside the old result of its subquery

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/locking_select_takes_snapshot_before_lock_wait.py`
- Found by: the independent check of transactions and DDL
- Symptom: `SELECT version, (subquery) … FOR UPDATE` waited for a row. The subquery and all later plain reads lacked the holder's commit.
- Cause: The snapshot was taken when the statement opened its tables.
- Fix: A statement that locks rows takes the snapshot at its first read without a lock.
- Test: `tests/integration/test_row_locking.py::test_subquery_of_locking_read_follows_the_wait`
- Cost: None.
