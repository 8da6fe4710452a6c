# An import fails on rows that violate a check at the source

- Status: fixed
- Kind: promise
- Reproducer: `import/import_refuses_rows_of_added_json_column.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After `ADD COLUMN … JSON NOT NULL` on a table with rows, the copy fails with error 4025. The source is unchanged.
- Cause: The destination checks rows that the source has already accepted, and `check_constraint_checks` is fixed.
- Fix: `check_constraint_checks` is a session variable, as in MariaDB, and the import's sessions turn it off. `CHECK TABLE` still reports such rows.
- Test: `tests/imports/test_rows.py::test_rows_that_violate_a_check_at_the_source`, and the script `disabled_checks.sql` of `tests/integration/test_queries.py`
- Cost: An import needs an owner of this release; one of 0.4.0 refuses the setting before the source is changed.
