# No statement removed the values of a dropped column

- Status: fixed
- Kind: promise
- Reproducer: `dropped_column_keeps_storage_quota.py`, `dropped_column_values_stay_in_snapshots.py`
- Symptom: They counted against the storage limit, and were in every later snapshot.
- Cause: `DROP COLUMN` changes only the catalog, and a request for a rebuild did nothing.
- Fix: A table with dropped columns is copied by `OPTIMIZE TABLE`, `FORCE`, `ENGINE`, `ROW_FORMAT`, and wherever
  MariaDB copies it.
- Test: `tests/integration/test_freed_storage.py::test_rebuild_removes_dropped_values`
- Cost: Writers wait during that copy. A large copy fails if the account would still be above its limit afterwards.
