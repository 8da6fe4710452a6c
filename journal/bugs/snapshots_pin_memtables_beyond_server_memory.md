# Snapshots pin memtables beyond the server's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `idle_transactions_pin_memtables_beyond_server_memory.py`, `running_reads_pin_memtables_beyond_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With a `limits.server_memory` of 512 MiB, a server held 846 MiB for one idle transaction in each of 20 writing accounts, and 922 MiB for 20 slow readers of one.
- Cause: A snapshot keeps the memtable of its start after the flush. `enforce_snapshot_budget` bounds that at 256 MiB for each account, and only for idle transactions.
  No session is charged for a memtable, so memory pressure evicts nothing.
- Fix: A memtable counts as retired from the end of its flush until it is freed. Idle snapshots have a budget of 1/16 of `server_memory`, and the store
  detaches those of the largest accounts. A request records the memtables of its views and cursors in a `PinTable`, from which the governor
  charges retired ones to their sessions and evicts as for any other memory. The same mistake was in the unflushed commits, which only the
  WAL's size bounded: they now have 1/8 of the limit. The default `storage.open_accounts_memory` shrinks with a limit under 4 GiB.
- Test: `tests/integration/test_pinned_memtables.py`
- Cost: Each snapshot and cursor writes one slot of its request, without a lock or an atomic read-modify-write. In three alternating runs of 6 s (`3464c163` and `f2c9ef57`),
  the server's CPU time was 86.9 to 89.8 µs and then 88.0 to 90.1 µs for a commit, and 933 to 940 µs and then 905 to 968 µs for a page. On a small server, accounts flush sooner, and
  an idle snapshot needs its change log sooner. Snapshots of administration commands are not charged.
