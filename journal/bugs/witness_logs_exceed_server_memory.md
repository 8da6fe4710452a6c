# Witnesses' logs exceed the server's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `witness_logs_exceed_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After the loss of one standby's server, the witnesses' server held 1,014 MiB for 64 accounts, with a `limits.server_memory` of 512 MiB.
- Cause: A record queue overflowed to disk only above 16 MiB of its own, and nothing counted all of them. A checkpoint wrote those records
  to backlog files but kept them in memory, so the next one wrote them again. The 4 MiB of applied records that an account keeps for a lagging copy had no total either.
- Fix: Both kinds count against a `QueueBudget` of 1/16 of `limits.server_memory`. The largest queues spill first, and at twice the budget
  incoming records wait for the spill. A checkpoint releases what it has written, unless the copy is applying its records.
- Test: `QueueMemoryTest` in `tests/simulator/tests/queue_memory_test.cpp`. The simulator's seeds draw small budgets.
- Cost: Two syncs for each spill. Up to 16 KiB of each queue is not counted.
