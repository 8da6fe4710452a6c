# A strict `UPDATE` failed on `DATEDIFF` of a zero date column

- Status: fixed
- Kind: promise
- Reproducer: `sql/zero_date_column_fails_strict_update.sql`
- Found by: The independent check of clients and SQL.
- Symptom: Error 1292, where MariaDB stores NULL.
- Cause: Functions that need a complete date warned about every incomplete one.
- Fix: `convert_complete_dates` does the check for all of them, and warns only about text, numbers and
  constants.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_limits]`
- Cost: None.
