# A crash while the WAL moved left a copy of it

- Status: fixed
- Kind: promise
- Reproducer: `storage/crash_during_wal_move_leaks_copy.py`
- Found by: the independent storage check
- Symptom: A second WAL directory, with customers' rows, stayed for good.
- Cause: Each attempt chose a new name, and nothing recorded the unused directory.
- Fix: The file `wal-move` names both directories first, and the next start removes the one that is not in use.
- Test: `tests/simulator/tests/wal_location_test.cpp::InterruptedMovesLeaveNoCopy`
- Cost: None.
- Stored data: Remove each `wal-*` directory that no server names in its `wal-location`.
