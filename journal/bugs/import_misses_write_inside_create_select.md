# An import missed writes within `CREATE TABLE … SELECT` and `ANALYZE UPDATE`

- Status: fixed
- Kind: loss
- Reproducer: `import/import_misses_write_inside_create_select.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: In statement format, rows that they wrote after the comparison were not in tenantdb.
- Cause: These statements counted as changing no table, or only the created one.
- Fix: They invalidate every table of the account.
- Test: `tests/imports/test_rows.py::test_write_within_another_statement_after_the_comparison`
- Cost: Another copy.
