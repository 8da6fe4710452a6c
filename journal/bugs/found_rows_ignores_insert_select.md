# FOUND_ROWS() ignored INSERT ... SELECT

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/found_rows_ignores_insert_select.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: It returned the count of an earlier statement.
- Cause: Only `SELECT` set the count.
- Fix: The query of `INSERT` and `CREATE TABLE` sets it too.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
