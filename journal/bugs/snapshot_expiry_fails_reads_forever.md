# On a nearly full disk, every read of over 1 s failed with error 1213

- Status: fixed
- Kind: hang
- Reproducer: `snapshot_expiry_fails_reads_forever.py`
- Found by: an independent check of [the expiry of snapshots](open_snapshots_fill_disk_beyond_storage_limit.md)
- Symptom: After a `DELETE` whose compaction did not fit, overlapping reads failed without end, although nobody wrote.
- Cause: After it had ended a snapshot, the engine repeated the compaction in a new RocksDB instance, which replaced the current snapshot. Its readers then counted as the holders of all obsolete versions, and ending them repeated the compaction again.
- Fix: A snapshot of a retired instance does not delay the current one's compactions, so it now counts only with the deleted files that it keeps open.
- Test: `CompactionSpaceTest.RepeatedCompactionMakesNoSnapshotAHolderOfSpace`
- Cost: None.
