# `FOR UPDATE` also locked the rows of derived tables

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/for_update_locks_derived_table.py`
- Found by: applications and outside test suites
- Symptom: A second `SKIP LOCKED` worker found no job.
- Cause: The locking clause was passed into every derived table, common table expression and view.
- Fix: It reaches only the views that MariaDB merges.
- Test: `tests/integration/test_row_locking.py::test_locking_clause_reaches_only_merged_views`
- Cost: None.
