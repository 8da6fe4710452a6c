# A second wave of slow readers exceeded `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: `mixed_slow_readers_exceed_server_memory.py`
- Found by: the independent check of clients and SQL
- Symptom: 250 readers of rows of 900 KB, and then 250 of 8 MB, peaked at 536 to 605 MiB under a limit of 512 MiB.
- Cause: The first wave's free pages stayed resident below three quarters of the limit, and the second took its whole
  budget before the next check.
- Fix: Free pages are returned whenever the resident memory and the unused budget exceed seven eighths of the limit.
  Four runs then peaked at 470 to 498 MiB.
- Test: `tests/unit/base/system_limits_test.cpp::FreePagesLeaveRoomForTheWholeSessionBudget`
- Cost: A server whose caches and memtables exceed three eighths of the limit returns its free pages at each check.
  With a limit of 512 MiB, one sorting workload had four times the page faults and about 50% more CPU time.
