# The snapshot of `log discard --archive` can keep the bytes of deleted rows

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the design of the erasure
- Symptom: A row that was flushed, and deleted before the erasure, is still in a `part-` object. No restore returns it, but a reader of the archive who has its key can.
- Cause: A snapshot is a copy of the table files, which keep overwritten rows until a compaction. An earlier snapshot of the same sequence also outlived the erasure.
- Fix: The owner merges all table files before its snapshot, and deletes the earlier snapshots of that sequence. Each standby merges its files too, since it may upload the next snapshot. The merge runs in a new RocksDB instance, so no open transaction keeps a version in the files; another reopening removes the boundary keys from the MANIFEST. Compacting only the snapshot's links would have let the next snapshot upload the rows again.
- Test: `tests/integration/test_archived_history.py::test_no_snapshot_after_an_erasure_has_a_deleted_row`
- Cost: `log discard --archive` rewrites the account's tables on each copy, and fails if a disk lacks the space for that. The account's other compactions wait meanwhile.
