# `ROLLBACK` emptied a table from `CREATE TEMPORARY TABLE … SELECT`

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/rollback_empties_temporary_table_select.sql`
- Found by: the independent check of SQL answers
- Symptom: The table remained without its rows, which MariaDB keeps.
- Cause: The rows were written after the transaction's savepoint.
- Fix: A rollback writes those rows again (`preserve_space`).
- Test: `tests/integration/test_temporary_tables.py::test_rollback_keeps_the_rows_of_create_table_select`
- Cost: That copy, and a new field in the carried state.
