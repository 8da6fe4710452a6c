# A replay failed once the change logs since its last statement had been trimmed

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the transaction fixes
- Symptom: A transaction updated a row and idled while `log discard` or retention removed later commits. One restart or failover then gave it error 1213, although no other session had used its table. f901cce lets it commit.
- Cause: A regression of [the fix for two failovers](second_failover_erases_lock_history.md). `LocalTransaction::proves_locks_unused` searched every receipt since the last statement for an abort, and treated a missing log as one.
- Fix: A commit that records an abort also raises a counter of the system database, which retention does not remove, to about its sequence. A replay searches the logs only if that counter shows an abort after its last statement.
- Test: `tests/integration/test_replay_locks.py::test_replay_does_not_need_the_change_logs_of_unrelated_commits`, `test_use_of_a_lock_outlasts_the_change_logs`
- Cost: Such a commit has one more record, in the system database's log. If the removed logs held an abort, nothing tells whose it was, so the replay still gets error 1213.
