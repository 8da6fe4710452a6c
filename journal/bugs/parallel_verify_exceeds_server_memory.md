# Simultaneous `verify` commands exceeded `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: `operations/parallel_verify_exceeds_server_memory.py`
- Found by: the independent check of the operator's tools
- Symptom: Twelve commands took a server with a limit of 512 MiB to 900 MiB.
- Cause: Each replay kept up to 64 MiB unflushed.
- Fix: All scratch engines share that amount. A limit on their number was rejected, because a long `verify` would then
  delay an urgent restore.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::ReplaysShareTheirMemoryAndLeaveTheHeadroomFree`
- Cost: Simultaneous replays flush more often.
