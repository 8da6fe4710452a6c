# The recovery of a server with many accounts deadlocked

- Status: fixed
- Kind: hang
- Reproducer: `storage/recovery_deadlocks_blocking_pool.py`
- Found by: the independent storage check
- Symptom: After a restart with 900 accounts to redo and a cold page cache, about 250 served, and the others got error
  1053 for good.
- Cause: All 256 blocking threads waited for mutexes whose holders had jobs queued behind them.
- Fix: The pool starts a further thread whenever all of its workers are parked and a job is queued, which covers every
  mutex, permit and event. Redo and replay also take at most 64 threads.
- Test: `tests/unit/base/blocking_pool_test.cpp::RunsAJobForWhichAllWorkersWait`
- Cost: None.
