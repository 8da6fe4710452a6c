# After a move, writes overtook a waiting `RENAME` or `TRUNCATE`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: Inserts that had waited behind the DDL ran before it, so their rows landed in the retired table, or were deleted. f901cce has it too.
- Cause: A move carries neither waiting requests nor the locks of single statements, and the first session to resume conflicted with no holder.
- Fix: For each table with an exclusive holder or waiter, the move carries the order of the interrupted statements as `LockReservations`. A request waits for the conflicting ones ahead of it. A reservation ends when its session asks for that lock, waits for another, ends its statement or resumes without one.
- Test: `tests/integration/test_metadata_locking.py::test_writes_stay_behind_a_waiting_schema_change_through_moves`, `tests/unit/txn_transaction/transfer_test.cpp::TableLockOfAStatementThatNeverRestartsIsReservedForOneSecond`
- Cost: A dead gateway's reservation stalls that table for 1 s. After that time, or a failover, the statements [run in any order](writes_overtake_restarted_swap.md).
- Stored data: Retired tables of swaps during a move may hold rows that belong in the new table.
