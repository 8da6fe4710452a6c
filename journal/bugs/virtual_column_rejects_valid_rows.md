# A VIRTUAL column rejected rows that MariaDB stores

- Status: fixed
- Kind: promise
- Reproducer: `sql/virtual_column_rejects_valid_rows.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: A division by zero in it gave error 1365.
- Cause: Every generated column was computed in strict mode.
- Fix: One on which no index, check or stored column depends is computed without warnings.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
