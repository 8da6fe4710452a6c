# A move and a failover gave error 1213 for a transaction that DDL had committed

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/error_1213_after_implicit_commit.py`
- Found by: the independent check of client histories
- Symptom: DDL committed the transaction and waited, the account moved, and the new owner was killed.
- Cause: The resumption after the move raised the known sequence beyond the commit's receipt.
- Fix: An abandoned statement that has committed the open transaction exports an empty outcome, as if its receipt
  had been found. If the session has also lost its locks, the connection closes. `kNotOwner` after a commit of the
  statement itself counts as an unknown outcome.
- Test:
  `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrue/ImplicitCommitUnderNamedLock_Takeover`
- Cost: none
