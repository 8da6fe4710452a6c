# A generated column could read one that was computed later

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/generated_column_reads_later_generated_column.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: It stored NULL, or a value from the old row.
- Cause: Columns were computed in their order, which DDL did not check.
- Fix: New definitions give error 4029. Existing generated columns are computed in dependency order.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
- Stored data: `CHECK TABLE` reports the stale values, and `REPAIR TABLE` recomputes them. Reorder the columns
  before taking a dump.
