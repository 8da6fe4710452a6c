# RETURNING gave NULL or 0 for an invalid VIRTUAL value

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: A strict `INSERT … RETURNING` of such a column stored the row. MariaDB gives an error, such as 1292 for a
  UUID.
- Cause: [The fix for unread columns](virtual_column_rejects_valid_rows.md) also ignored the warnings of those that
  `RETURNING` reads.
- Fix: `RETURNING` makes its columns and their inputs strict, as an index does.
  The update of an upsert had the same bug, and now validates the columns whose inputs it changes.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[returned_virtual_columns]`
- Cost: None.
