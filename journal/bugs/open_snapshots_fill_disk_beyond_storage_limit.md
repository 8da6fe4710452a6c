# Open snapshots fill the disk beyond their account's storage limit

- Status: open
- Kind: promise
- Reproducer: `open_snapshots_fill_disk_beyond_storage_limit.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: An account with a limit of 20 MiB rewrote its table under 90 open transactions, filled a disk of 600 MiB, and its neighbour's commits got error 1021.
- Cause: Compactions keep the versions that a snapshot can read. The storage limit counts only live rows, and the budget of snapshots only memtables.
- Fix: Not attempted. Retained versions need a disk budget, beyond which the oldest snapshots end with the existing error 1213.
- Test: `tests/integration/test_uncounted_disk_use.py::test_open_snapshots_leave_space_for_a_neighbour`, expected to fail
- Cost: None.
