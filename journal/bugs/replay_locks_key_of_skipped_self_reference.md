# The replay of an undone row that references itself locks the released key

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: `IGNORE` skips a row that is its own parent, or a failure undoes it, and another open transaction inserts that key. After a failover one replay waits for the other, and gets error 1213. On f901cce the second insert waits instead.
- Cause: The original's check of the parent shares the insert's lock, which [is released](undone_insert_keeps_key_locks.md). The replay omits the insert's lock, so that check takes its own, and keeps it.
- Fix: None was built. Omitting every lock on such a key would also drop those of later locking reads, which the original keeps.
- Test: `tests/integration/test_replay_locks.py::test_replay_does_not_lock_a_skipped_row_that_is_its_own_parent`, expected to fail
- Cost: None.
