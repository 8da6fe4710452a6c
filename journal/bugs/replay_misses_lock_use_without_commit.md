# A replay continued after another session had held its lock

- Status: fixed
- Kind: wrong answer
- Reproducer: none
- Found by: reading the code
- Symptom: After a failover, two sessions had the same row lock in turn while the first stayed open, if the second committed nothing or left the row unchanged.
- Cause: Only commits and row versions were evidence.
- Fix: An owner keeps [its recent lock releases](lock_history_rolls_back_unrelated_replay.md), and a replay fails if they show a conflicting key or table lock or do not reach back to the loss. They omit gap locks, and [the locks on an owner that has failed](second_failover_erases_lock_history.md), for which commits and row versions remain the only evidence. So a locking scan before the replay can pass a transaction's insert without a wait, and both continue, as if the scan had come first; a paused gateway shows this. One entry for each table's gaps would instead fail every inserting transaction after any locking scan of its table.
- Test: `tests/integration/test_replay_locks.py::test_replay_is_rolled_back_after_a_conflicting_lock_without_a_commit`
- Cost: One hash for each released lock (not measured), and the memory of the history.
