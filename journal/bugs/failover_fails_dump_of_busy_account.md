# A failover failed the dump of a busy account with error 1213

- Status: fixed
- Kind: promise
- Reproducer: `sessions/failover_fails_dump_of_busy_account.py`
- Found by: the independent check of clients and connectors
- Symptom: `mariadb-dump --single-transaction` could not continue if another client committed before its replay.
- Cause: No result continued after such a commit, even in a transaction without locks.
- Fix: Only a snapshot that must be restored under locks is refused.
- Test:
  `tests/integration/test_replay_evidence.py::test_result_of_a_transaction_without_locks_continues_after_other_commits`
- Cost: none
