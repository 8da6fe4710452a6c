# A second failover erased the evidence against a late replay if the intermediate owner's disk was full

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: reading the code
- Symptom: A gateway stayed paused or cut off through two failovers. Between them, on an owner with a full disk, another session took a lock of its open transaction and left the row unchanged. The transaction committed instead of getting error 1213.
- Cause: `LocalTransaction::record_aborts` ignored `kNoSpace`, so no [receipt](second_failover_erases_lock_history.md) told the next owner that rows were locked.
- Fix: The receipt's commit is exempt from the disk budget, and uses the WAL's allocated segments. If it fails all the same, so does the statement. Only returning the error was rejected: `LOCK TABLES`, and so a default dump, would fail on every full disk.
- Test: `tests/integration/test_full_disk_sessions.py::test_replay_is_rolled_back_after_a_conflicting_lock_on_a_full_disk`, `tests/unit/mysql_failover/abort_receipt_test.cpp`
- Cost: One small record of the free-space margin for each opening of an account and each abort. A standby whose disk is full too refuses it, and is removed. If the WAL is full, locking statements after such an event wait 10 s and get error 1213.
