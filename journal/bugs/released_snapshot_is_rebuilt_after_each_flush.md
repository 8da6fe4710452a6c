# A released snapshot was rebuilt from all later history, after each flush

- Status: fixed
- Kind: other
- Reproducer: `released_snapshot_is_rebuilt_after_each_flush.py`, `released_snapshot_fails_read_as_too_large.py`
- Found by: an independent check of [the budget for memtables](snapshots_pin_memtables_beyond_server_memory.md)
- Symptom: With a `limits.server_memory` of 512 MiB, each read of a long transaction beside writes took longer than the last. After updates of over 1/16 of the disk, a read of an unchanged row got error 1114.
- Cause: A released view was rebuilt on the current engine snapshot, with the before images of all commits since its start. That snapshot pinned a memtable, so the next flush released the view again. The before images are in a write set, which has the size limit of a transaction.
- Fix: The release moves the view to the flushed state of that moment, which pins no memtable. It is rebuilt once, from the commits up to that flush. A rebuild that still exceeds the limits, after a late release or a move, gets error 1213, "snapshot is too old".
- Test: `IsolationTest.DetachedSnapshotNeedsNoCommitAfterItsFlush`, and `SnapshotBeyondTheMemoryBudgetIsDetachedAndRebuilt`, which had expected a release after each flush
- Cost: A released snapshot keeps row versions on disk, as any other does, and can [end for lack of disk space](open_snapshots_fill_disk_beyond_storage_limit.md). Its before images stay until its transaction ends.
