# A subquery in INSERT ... VALUES missed the earlier rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/multi_row_insert_subquery_misses_earlier_rows.sql`
- Found by: the independent check "SQL answers"
- Symptom: A later row looked up its parent and stored NULL.
- Cause: All subqueries ran before the first row was stored.
- Fix: As in MariaDB, that happens only if the target has no alias, or for a lookup by a unique key or an
  indexed `MIN` or `MAX`.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
