# Dropped temporary tables filled the transaction size limit

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/dropped_temporary_tables_are_never_freed.py`
- Found by: the independent check of transactions and DDL
- Symptom: A session that kept a named lock got error 1114 after several large temporary tables.
- Cause: A write set that had spilled was never compacted.
- Fix: It is rewritten once a quarter of it is dropped or overwritten temporary rows. A rollback no longer revives the rows of a dropped table.
- Test: `tests/integration/test_temporary_tables.py::test_obsolete_rows_do_not_count_towards_the_size_limit`
- Cost: The rewrite, which needs disk for both files.
