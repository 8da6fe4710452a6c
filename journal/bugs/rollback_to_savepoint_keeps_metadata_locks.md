# A dump blocked DDL on the tables that it had finished

- Status: fixed
- Kind: hang
- Reproducer: `transactions/rollback_to_savepoint_keeps_metadata_locks.py`
- Found by: interleavings against MariaDB
- Symptom: Beside `mariadb-dump --single-transaction`, an `ALTER` and the reads behind it waited until the dump ended.
- Cause: `ROLLBACK TO SAVEPOINT` only truncated the write set.
- Fix: It releases the metadata locks taken after the savepoint, unless the transaction has locked rows, as on MariaDB. A move carries their list.
- Test: `tests/integration/test_metadata_locking.py::test_rollback_to_savepoint_releases_later_metadata_locks`
- Cost: Two new fields in the carried state. Without them the locks stay until the transaction ends.
