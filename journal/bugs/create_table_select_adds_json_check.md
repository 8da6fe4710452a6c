# CREATE TABLE ... SELECT added a JSON check

- Status: fixed
- Kind: promise
- Reproducer: `sql/create_table_select_adds_json_check.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: A later update of the column gave error 4025.
- Cause: The result type JSON implies the check.
- Fix: The column is `LONGTEXT`, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
