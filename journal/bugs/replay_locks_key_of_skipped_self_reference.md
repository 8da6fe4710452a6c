# The replay of an undone row that references itself locked the released key

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: `IGNORE` skips a row that is its own parent, or a failure undoes it, and another open transaction inserts that key. After a failover one replay waits for the other, and gets error 1213. On f901cce the second insert waits instead.
- Cause: The original's check of the parent shares the insert's lock, which [is released](undone_insert_keeps_key_locks.md). The replay omits the insert's lock, so that check takes its own, and keeps it.
- Fix: Before its write, an inserted row does not look up a unique parent key that is its own, since its unique check locks that key. Omitting every lock on such a key in the replay would also have dropped those of later locking reads.
- Test: `tests/integration/test_replay_locks.py::test_replay_does_not_lock_a_skipped_row_that_is_its_own_parent`
- Cost: None.
