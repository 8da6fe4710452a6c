# `NOT IN` between a `UUID` and text missed rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/not_in_with_malformed_uuid_finds_nothing.sql`
- Found by: The independent check "public bug reports".
- Symptom: One value that was no UUID made the result empty.
- Cause: Its conversion gave NULL, which the subquery counted as a NULL operand.
- Fix: `IN` is unknown only if an unconverted operand is NULL.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[uuid_subqueries]`
- Cost: None.
