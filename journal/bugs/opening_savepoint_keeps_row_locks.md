# A rollback to a transaction's opening savepoint kept its row locks

- Status: fixed
- Kind: hang
- Reproducer: none
- Found by: a comparison with MariaDB
- Symptom: Other sessions waited until the transaction ended. MariaDB releases the locks and the snapshot if the savepoint precedes every use of a table.
- Cause: A partial rollback released no row lock.
- Fix: The session's state lists its opening savepoints, and a rollback to one replaces the transaction. The new identifier restarts the gateway's journal and a move's export. An earlier attempt, `6848163`, emptied the same transaction and was reverted: a replay could take a later savepoint for an opening one and drop the snapshot, a move lost the next metadata lock, and a replay took the released locks again.
- Test: `tests/integration/test_lock_release.py::test_rollback_to_opening_savepoint_releases_row_locks`, `tests/integration/test_replay_locks.py::test_savepoint_keeps_its_kind_through_a_move_and_a_failover`
- Cost: Each reply to a gateway carries the names, so only the first 32 savepoints count. That limit is [an open bug](partial_rollback_keeps_locks.md).
