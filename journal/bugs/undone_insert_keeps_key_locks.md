# An insert that was rolled back kept its keys locked

- Status: fixed
- Kind: hang
- Reproducer: none
- Found by: [random interleavings](../interleavings.md)
- Symptom: After a failed `INSERT` or a `ROLLBACK TO SAVEPOINT`, other sessions' inserts and locking scans waited or deadlocked on rows that did not exist, until the transaction ended.
- Cause: A partial rollback released no key lock.
- Fix: It releases the keys that were first locked to insert them, unless a running move has sent them. `6848163` did only that, and was reverted: a replay took the keys again, so if another transaction had one, a failover always gave one of the two error 1213. A replay now reads the whole journal first, and the statements that it will undo insert without locks. It fails if such an insert remains at its end. Rows that `IGNORE` skips have [a fix of their own](partial_rollback_keeps_locks.md).
- Test: `tests/integration/test_lock_release.py::test_undone_insert_releases_only_its_keys`, `tests/integration/test_replay_locks.py::test_replay_does_not_take_released_locks_again`
- Cost: If another session has committed such a key, the replayed insert has another reply, and a failover gives error 1213.
