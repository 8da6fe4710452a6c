# A copied `TIMESTAMP` could be 1970-01-01 00:00:00

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/timestamp_copy_stores_invalid_epoch.sql`
- Found by: The independent check of clients and SQL.
- Symptom: Dropping the fraction of an instant in the first second stored a value that no literal can.
- Cause: A copy between `TIMESTAMP` columns had no range check.
- Fix: That result is invalid.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_limits]`
- Cost: None.
- Stored data: `UNIX_TIMESTAMP(c) = 0 AND c <> 0` finds such rows.
