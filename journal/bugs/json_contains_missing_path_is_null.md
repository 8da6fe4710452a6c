# `NOT JSON_CONTAINS` missed documents without the path

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_contains_missing_path_is_null.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: The result was NULL where MariaDB's is 0.
- Cause: A missing path and an invalid argument shared one result.
- Fix: A valid document without the path gives 0.
- Test: `tests/integration/queries/json_comparisons.sql`
- Cost: None.
