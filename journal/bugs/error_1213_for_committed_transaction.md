# A committed transaction got error 1213, so its retry wrote twice

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/error_1213_for_committed_transaction.py`
- Found by: the independent check of clients and connectors
- Symptom: The owner was paused while DDL ran that had committed the transaction of a session with a named lock.
- Cause: `kNotOwner` was taken to mean that the statement had had no effect.
- Fix: An abandoned statement that has committed the open transaction exports an empty outcome, as if its receipt
  had been found. If the session has also lost its locks, the connection closes. `kNotOwner` after a commit of the
  statement itself counts as an unknown outcome.
- Test:
  `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrue/ImplicitCommitUnderNamedLock_Takeover`
- Cost: none
