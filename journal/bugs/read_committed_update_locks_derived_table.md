# A `READ COMMITTED` update that read its table through a derived table deadlocked

- Status: fixed
- Kind: wrong answer
- Reproducer: `finds/read_committed_update_locks_derived_table.py`
- Found by: the independent attempt to break the fix of `read_committed_write_uses_stale_join_rows`
- Symptom: Updates of different rows got error 1213. No release had this bug.
- Cause: That fix counted every use of the target's name as a join.
- Fix: It uses the binder's test for a single-table `UPDATE`, which ignores materialized tables and other databases.
- Test: `tests/integration/test_row_locking.py::test_read_committed_update_does_not_lock_a_derived_table`
- Cost: None.
