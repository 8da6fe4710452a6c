# A move hid a deadlock's rollback, and COMMIT stored half a transaction

- Status: fixed
- Kind: loss
- Reproducer: `sessions/move_hides_deadlock_rollback.py`
- Found by: the independent check of clients and connectors
- Symptom: A deadlock victim that had used a temporary table got no error if the fence fell during its rollback. Its
  later statements committed without the earlier ones.
- Cause: `roll_back_main()` forgot the main transaction before it rolled back the temporary tables, which then met
  the fence. The exported state showed an open, empty transaction.
- Fix: The state names the transaction until both rollbacks are done, so the next owner finds it lost and reports
  error 1213. Holding the outer gate would have made the fence wait for the
  release of every lock.
- Test: `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrue/DeadlockVictim_Move`
- Cost: none
- Stored data: A transaction with temporary tables that ran during a move may lack its first writes. Only the
  application can tell.
