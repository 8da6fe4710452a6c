# The snapshot of an erasure has the values of a dropped column

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: After `ALTER TABLE ... DROP COLUMN` and `log discard --archive`, the new snapshot still has the column's values. It does not after `ALTER TABLE ... FORCE`.
- Cause: The erasure's compaction removes row versions, but an instant `DROP COLUMN` rewrites no row.
- Fix: The erasure first runs `OPTIMIZE TABLE` on each such table. If one fails, as under a table lock or over the storage limit, the history is still erased, and the command then fails with the table's name.
- Test: `tests/integration/test_archived_history.py::test_no_snapshot_after_an_erasure_has_a_dropped_column`
- Cost: One online copy of each such table. Its last step waits up to 5 s for open transactions, and the table's new statements wait behind it.
