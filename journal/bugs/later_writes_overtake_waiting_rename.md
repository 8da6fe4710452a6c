# Writes overtook a table swap that waited behind `LOCK TABLES`

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/later_writes_overtake_waiting_rename.py`
- Found by: the independent check of transactions and DDL
- Symptom: An acknowledged row landed in the retired table.
- Cause: The `RENAME` waited with a metadata request, and queued again for its exclusive lock.
- Fix: `RENAME`, `DROP` and `TRUNCATE` wait with the exclusive request. As on MariaDB, it also precedes statements that already wait, each at most 16 times.
- Test: `tests/integration/test_metadata_locking.py::test_waiting_rename_precedes_waiting_writes`
- Cost: None.
- Stored data: Retired tables of such swaps may hold rows that belong in the new table.
