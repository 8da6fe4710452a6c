# A copying `ALTER TABLE` failed after 100 copies beside one client

- Status: fixed
- Kind: hang
- Reproducer: `transactions/table_copy_never_finishes_beside_one_writer.py`
- Found by: the independent check of transactions and DDL
- Symptom: Beside a loop of `BEGIN`, `SELECT`, `UPDATE`, the `ALTER` blocked writers for 29 s and got error 1213.
- Cause: The client waited for the copy while it held a metadata lock. The `ALTER` then always closed the cycle, was the victim, and started again.
- Fix: When a schema change that has excluded writers closes a cycle, the waiting transaction is the victim, as with MariaDB's metadata locks. Before that step the schema change still yields, because it loses no work.
- Test: `tests/integration/test_metadata_locking.py::test_table_copy_finishes_beside_readers_that_then_write`
- Cost: That transaction gets error 1213, as on MariaDB.
