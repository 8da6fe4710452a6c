# An import fails on rows that violate a check at the source

- Status: open
- Kind: promise
- Reproducer: `import/import_refuses_rows_of_added_json_column.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After `ADD COLUMN … JSON NOT NULL` on a table with rows, the copy fails with error 4025. The source is unchanged.
- Cause: The destination checks rows that the source has already accepted, and `check_constraint_checks` is fixed.
- Fix: None yet. The import needs a way to write rows without checks. Until then, correct such rows at the source.
- Test: `tests/imports/test_rows.py::test_rows_that_violate_a_check_at_the_source`
- Cost: None.
