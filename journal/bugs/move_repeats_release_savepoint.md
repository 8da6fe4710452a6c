# A move made RELEASE SAVEPOINT fail with error 1305

- Status: fixed
- Kind: promise
- Reproducer: `sessions/move_repeats_release_savepoint.py`
- Found by: the independent check of clients and connectors
- Symptom: Under moves, `SAVEPOINT; UPDATE; RELEASE SAVEPOINT` sometimes reported an unknown savepoint.
- Cause: The savepoint was released before the statement's confirmation, which could send the statement to the next
  owner.
- Fix: Every wait that can fail precedes the release. For the same reason, a statement now completes its named lock
  calls and its writes under one gate entry, and a failed statement ends both of its transactions under the outer
  gate.
- Test: `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrue/Savepoints_Move`
- Cost: none
