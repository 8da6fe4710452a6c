# A server aborted when it could not start a thread

- Status: fixed
- Kind: crash
- Reproducer: `guards/thread_limit_aborts_owner_and_standby.py`
- Found by: The independent check "outside assumptions".
- Symptom: Under a limit of 1,100 tasks, 1,300 long statements ended the owner and then the standby.
- Cause: Long requests could take 2,048 threads, and nothing handled a failed start.
- Fix: Long requests get a third of `RLIMIT_NPROC` or `pids.max`. Pools and admin operations start threads
  through `start_thread`, which retries in the background. The units set `TasksMax=infinity`.
- Test: `tests/unit/base/system_limits_test.cpp::WorkWaitsWhileThreadsAreRefused`
- Cost: The limit is read at the start. If other processes use it up, work waits for a thread.
