# The snapshot of `log discard --archive` can keep the bytes of deleted rows

- Status: open
- Kind: security
- Reproducer: the test
- Found by: the design of the erasure
- Symptom: A row that was flushed, and deleted before the erasure, is still in a `part-` object. No restore returns it, but a reader of the archive who has its key can.
- Cause: A snapshot is a copy of the table files, which keep overwritten rows until a compaction.
- Fix: Not attempted. The erasure must wait for a compaction of all of the account's files. The engine has no such operation: `reclaim_space` runs only while the files hold much more than the live data, and waits for open snapshots and disk space.
- Test: `tests/integration/test_archived_history.py::test_snapshot_of_an_erasure_has_no_deleted_row`, expected to fail
- Cost: None.
