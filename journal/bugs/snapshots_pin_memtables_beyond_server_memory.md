# Snapshots pin memtables beyond the server's memory limit

- Status: open
- Kind: promise
- Reproducer: `idle_transactions_pin_memtables_beyond_server_memory.py`, `running_reads_pin_memtables_beyond_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With a `limits.server_memory` of 512 MiB, a server held 846 MiB for one idle transaction in each of 20 writing accounts, and 922 MiB for 20 slow readers of one.
- Cause: A snapshot keeps the memtable of its start after the flush. `enforce_snapshot_budget` bounds that at 256 MiB for each account, and only for idle transactions.
  No session is charged for a memtable, so memory pressure evicts nothing.
- Fix: Not attempted. Pinned generations should count against `server_memory`; under pressure the server should detach idle snapshots, and then evict statements, whose views cannot be detached.
- Test: `tests/integration/test_pinned_memtables.py::test_readers_stay_within_the_memory_limit`, expected to fail
- Cost: None.
