# Rollbacks to savepoints stopped an import

- Status: fixed
- Kind: promise
- Reproducer: `import/savepoint_rollback_stops_import.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Each logged `ROLLBACK TO` discarded its tables, and the import gave up after eight rounds.
- Cause: Savepoints were not replayed.
- Fix: The undone rows are removed from the unsent batch.
- Test: `tests/imports/test_rows.py::test_rollbacks_to_savepoints_are_replayed`
- Cost: A rollback of more than about 4 MiB, or with a savepoint's name outside ASCII, still causes another copy.
