# A generated column read the AUTO_INCREMENT id as 0

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/generated_column_reads_auto_increment_as_zero.sql`
- Found by: the independent check "SQL answers"
- Symptom: Every invoice number was `INV-0000`.
- Cause: Generated columns were computed before the id.
- Fix: Those that read the id are computed again after it. New stored or indexed columns, defaults and checks
  on the id give error 1901.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
- Stored data: `CHECK TABLE` reports the stale values, and `REPAIR TABLE` recomputes them. An existing default
  or check on the id still reads 0 in an `INSERT`; drop it. A dump with a refused form must be edited before
  it loads.
