# Open snapshots fill the disk beyond their account's storage limit

- Status: fixed
- Kind: promise
- Reproducer: `open_snapshots_fill_disk_beyond_storage_limit.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: An account with a limit of 20 MiB rewrote its table under 90 open transactions, filled a disk of 600 MiB, and its neighbour's commits got error 1021.
- Cause: Compactions keep the versions that a snapshot can read. The storage limit counts only live rows, and the budget of snapshots only memtables.
- Fix: While the obsolete versions in accounts with old snapshots exceed the disk's usable space, the accounts with the most lose those snapshots, and compactions free the space. The engine releases its RocksDB snapshot, so this also covers running statements, which detaching idle transactions would not. A later read from disk gets error 1213. Waiting for the headroom to run out was rejected, because the compaction needs time and space.
- Test: `tests/integration/test_uncounted_disk_use.py::test_open_snapshots_leave_space_for_a_neighbour`
- Cost: A snapshot can now end for lack of disk space. Each read that misses the row and page caches takes a spin lock and a reference.
