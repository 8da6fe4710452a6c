# A table that was dropped under `LOCK TABLES` kept its waiters blocked

- Status: fixed
- Kind: hang
- Reproducer: `transactions/unlock_tables_keeps_lock_of_dropped_table.py`
- Found by: the independent check of transactions and DDL
- Symptom: They got error 1205 instead of 1146, even after `UNLOCK TABLES`.
- Cause: The drop removed the session's entry and kept the lock.
- Fix: The lock is released after the commit.
- Test: `tests/integration/test_metadata_locking.py::test_drop_under_lock_tables_releases_the_waiters`
- Cost: None.
