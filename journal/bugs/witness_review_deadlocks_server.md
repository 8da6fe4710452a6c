# The review of witnesses deadlocked a server

- Status: fixed
- Kind: hang
- Reproducer: None on one machine. In [the fleet](../fleet-time-tables.md), 3 of 402 servers with hundreds of witnesses hung within ten minutes.
- Found by: the fleet's run on `0ffc2a4c`. The cause dates from `3163e7c1`, and no release has it.
- Symptom: The event loop and a bulk loop waited for `WitnessService::mutex_` for ever. The server still took accounts over, and they did not serve until its restart. Nothing was lost.
- Cause: A debugger showed that the waiting bulk thread owned that mutex itself. By reading, `review_witnesses` held it while `CopyTable::find` suspended on a contended fiber mutex, and the next fiber of that thread then blocked.
- Fix: The service copies its list of witnesses, and calls none of them under its mutex.
- Test: `src/base/suspension_check.h` reports every call that could suspend under a `ThreadMutex` or a `SpinLock`, also without contention, and such a report fails any unit, simulator or multi-process test. Without the fix, the simulator's witness tests report it. `SuspensionCheckTest` tests the check. It did not recur in [the next run](../fleet-archive.md) of the fleet.
- Cost: One copy of that list for each review, and a thread-local counter in each lock.
