# After a failover, a replayed transaction could wait 50 s and then get error 1213

- Status: fixed
- Kind: hang
- Reproducer: `sessions/replay_waits_for_lock_taken_later.py`
- Found by: the independent check of client histories
- Symptom: A `READ COMMITTED` scanning `DELETE` beside an `UPDATE`, or an `INSERT` beside `SKIP LOCKED`.
- Cause: Sessions replay in any order. A scan waited for rows that its original had passed before they were locked, and `SKIP LOCKED` locked a gap whose insert had yet to be replayed.
- Fix: A repeated `READ COMMITTED` scan waits only for the rows that it locks. Up to 1,024 skipped inserts are recorded inputs of a statement, or 32 with keys of over 64 bytes; beyond that the wait remains possible. The first bound was 32 for all keys, and 40 inserts between committed rows gave error 1213. A replay escalates locks only under memory pressure.
- Test: `tests/integration/test_replay_locks.py::test_replays_in_reverse_order_do_not_wait` and `test_replay_locks_no_gap_of_many_skipped_inserts`
- Cost: The keys of skipped inserts in the trace.
