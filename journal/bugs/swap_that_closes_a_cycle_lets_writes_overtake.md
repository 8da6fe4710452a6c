# A swap that closed a cycle of waits let later writes reach the retired table

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: Behind a waiting swap queued a statement that uses two of its tables, and then plain inserts. Their rows landed in the retired table. With an insert into a child, that took a move. f901cce has it too.
- Cause: That statement held one table and waited for the other, so the swap was the deadlock's victim and [restarted](restarted_rename_lets_writes_overtake.md). A move did not [reserve](move_lets_writes_overtake_waiting_rename.md) the swap's lock on the child.
- Fix: A transaction that is still locking its first statement's tables is the preferred victim, since it only releases them and waits again. A move also reserves the update locks of a schema change that waits for another table. A swap [still restarts](writes_overtake_restarted_swap.md) if it closes a cycle with a transaction that has earlier locks.
- Test: `tests/integration/test_metadata_locking.py::test_write_stays_behind_a_swap_that_needs_a_waiters_table`
- Cost: [`CREATE TABLE … SELECT` beside swaps](create_select_deadlocks_with_swap.md) gets error 1213 more often.
- Stored data: Retired tables of such swaps may hold rows that belong in the new table.
