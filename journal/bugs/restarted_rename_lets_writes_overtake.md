# A swap that restarted after a deadlock let later writes reach the retired table

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: A `RENAME` of several tables waited for a reader, and an `INSERT` behind it. When the reader asked for another of the tables, the row was stored in the retired one. MariaDB and f901cce store it in the new one.
- Cause: A regression of [the rename as preferred victim](parent_rename_fails_transactions.md): its restart released its locks to all waiters.
- Fix: Only the rename of a single table is the preferred victim, since earlier writes stay in that table.
- Test: `tests/integration/test_metadata_locking.py::test_write_stays_behind_a_swap_that_deadlocks_a_reader`
- Cost: The reader gets error 1213, as on MariaDB. Unlike there, so can a transaction that uses a swapped table and its child.
