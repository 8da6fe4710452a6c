# The snapshot of an erasure has the values of a dropped column

- Status: open
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: After `ALTER TABLE ... DROP COLUMN` and `log discard --archive`, the new snapshot still has the column's values. It does not after `ALTER TABLE ... FORCE`.
- Cause: The erasure's compaction removes row versions, but an instant `DROP COLUMN` rewrites no row.
- Fix: None. Commit 7c4a9b59 ran `OPTIMIZE TABLE` on each such table first, and was undone. The copy blocked the table's writers until its end, for seconds with a million rows. The command also failed under a table lock, over the storage limit, and every time with error 1366 if an indexed `VIRTUAL` value had been written with a warning. A fix needs a rewrite that admits writers and evaluates no expression. `docs/archive.md` states the limit.
- Test: `tests/integration/test_archived_history.py::test_no_snapshot_after_an_erasure_has_a_dropped_column[False]`, expected to fail. `test_dropped_column_does_not_stop_an_erasure` covers the failures of the attempt.
- Cost: none
