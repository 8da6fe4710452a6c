# A parameter with COLLATE could not be prepared

- Status: fixed
- Kind: promise
- Reproducer: `sql/parameter_with_collate_is_refused.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: `code = ? COLLATE utf8mb4_bin` gave error 1253.
- Cause: A parameter without a value was a binary NULL.
- Fix: A NULL parameter takes the named collation.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
