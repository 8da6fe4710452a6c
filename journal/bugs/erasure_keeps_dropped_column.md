# The snapshot of an erasure has the values of a dropped column

- Status: open
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: After `ALTER TABLE ... DROP COLUMN` and `log discard --archive`, the new snapshot still has the column's values. It does not after `ALTER TABLE ... FORCE`.
- Cause: The erasure's compaction removes row versions, but an instant `DROP COLUMN` rewrites no row.
- Fix: Not attempted. The erasure must rewrite such tables. `docs/archive.md` states the limit.
- Test: `tests/integration/test_archived_history.py::test_no_snapshot_after_an_erasure_has_a_dropped_column[False]`, expected to fail
- Cost: none
