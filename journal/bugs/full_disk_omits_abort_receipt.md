# A second failover erased the evidence against a late replay if the intermediate owner's disk was full

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: reading the code
- Symptom: A gateway stayed paused or cut off through two failovers. Between them, on an owner with a full disk, another session took a lock of its open transaction and left the row unchanged. The transaction committed instead of getting error 1213.
- Cause: `LocalTransaction::record_aborts` ignored `kNoSpace`, so no [receipt](second_failover_erases_lock_history.md) told the next owner that rows were locked.
- Fix: The receipt's commit is admitted whenever a deletion is, and then within [the allowance of kills](kill_query_fails_on_full_disk.md). A first version had no bound. The allowance alone would refuse deletions in transactions while their margin is still free. If it fails all the same, so does the statement. Only returning the error was rejected: `LOCK TABLES`, and so a default dump, would fail on every full disk.
- Test: `tests/integration/test_full_disk_sessions.py::test_replay_is_rolled_back_after_a_conflicting_lock_on_a_full_disk`, `test_abort_receipts_are_bounded_beyond_the_margin_of_deletions`, `tests/unit/mysql_failover/abort_receipt_test.cpp`
- Cost: One small record of the free-space margin for each opening of an account and each abort. A standby whose disk is full too refuses it, and is removed. Thousands of aborts can [use up the margin of deletions](abort_receipts_consume_deletion_margin.md) on a small disk. Beyond the allowance, or after 10 s with a full WAL, locking statements after such an event get error 1213.
