# `CREATE TABLE … SELECT` from two swapped tables could get error 1213

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: Beside continuous swaps and readers, 32 of 893 such statements got error 1213 and changed nothing. On f901cce 1 of 899 did, and on MariaDB none of 255.
- Cause: The statement holds one table and asks for the other, which the swap holds. It has earlier locks, so it cannot release its tables and wait. By reading, [swaps now restart less often](swap_that_closes_a_cycle_lets_writes_overtake.md), so it meets that state more often.
- Fix: It locks its tables before its query runs, and until then has no effect. So it starts again, like other schema changes.
- Test: `tests/integration/test_lock_release.py::test_create_select_does_not_deadlock_with_a_swap`
- Cost: None.
