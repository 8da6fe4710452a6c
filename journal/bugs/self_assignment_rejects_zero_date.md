# Assigning a column to itself failed on its zero date

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of clients and SQL.
- Symptom: Under strict `NO_ZERO_DATE`, `SET updated_at = updated_at` gave error 1292.
- Cause: The value was validated like a new one.
- Fix: Such an assignment does nothing, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[self_assignment]`
- Cost: None.
