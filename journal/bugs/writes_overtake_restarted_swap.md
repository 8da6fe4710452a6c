# Waiting writes overtake a swap that starts again

- Status: open
- Kind: wrong answer
- Reproducer: the tests
- Found by: reading the code
- Symptom: Writes wait behind a `RENAME` swap or a `TRUNCATE`. They can run first, and reach the retired table, if the owner fails, if the DDL needs over 1 s to restart after a move, or if a swap closes a cycle with a transaction that has earlier locks. The DDL had not replied yet, so the order is a serial one, but not that of arrival.
- Cause: The order of a lock's queue is only in the owner's memory, and a deadlock's victim releases its locks before it starts again.
- Fix: [Reservations](move_lets_writes_overtake_waiting_rename.md) and [another choice of victim](swap_that_closes_a_cycle_lets_writes_overtake.md) fixed the other cases, and fail for these. After a failover only the DDL's gateway knows of it, so keeping the order would make every write wait for every gateway, dead ones too. Making the older transaction the victim was not built.
- Test: `tests/integration/test_replay_locks.py::test_write_stays_behind_a_waiting_swap_through_a_failover`, `tests/integration/test_lock_release.py::test_swap_keeps_its_locks_when_it_deadlocks_an_older_transaction`, both expected to fail
- Cost: None.
- Stored data: Retired tables of such swaps may hold rows that belong in the new table.
