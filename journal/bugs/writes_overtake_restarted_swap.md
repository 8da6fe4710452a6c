# Waiting writes overtook a swap that started again

- Status: fixed
- Kind: wrong answer
- Reproducer: `failover_lets_writes_overtake_swap.py`
- Found by: reading the code
- Symptom: Writes waited behind a `RENAME` swap or a `TRUNCATE`. They could run first, and reach the retired table, if the owner failed, if the DDL needed over 1 s to restart after a move, or if a swap closed a cycle with a transaction that had earlier locks.
- Cause: The order of a lock's queue was only in the owner's memory, and a deadlock's victim releases its locks before it starts again.
- Fix: [The owner commits the positions of such statements](../table-replacement-order.md), and the next owner reserves them. One whose reservation has expired fails. A deadlock's victim is another member of the cycle.
- Test: `tests/integration/test_table_replacement.py`, `tests/simulator/tests/table_replacement_test.cpp`, `tests/integration/test_lock_release.py::test_swap_keeps_its_locks_when_it_deadlocks_an_older_transaction`
- Cost: If the DDL's gateway dies with the owner, its tables wait for 1 s. If it is silent for that long, the DDL gets error 1205. A transaction that deadlocks with a swap gets error 1213, as on MariaDB.
- Stored data: Retired tables of earlier swaps may hold rows that belong in the new table.
