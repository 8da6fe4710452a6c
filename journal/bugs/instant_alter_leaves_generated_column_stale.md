# A catalog-only ALTER TABLE left a generated column stale

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/instant_alter_leaves_generated_column_stale.sql`
- Found by: the independent check "SQL answers"
- Symptom: After `DROP c, ADD c` or a new `ZEROFILL` width, the column kept its old values.
- Cause: Only the expression's text decided whether to copy the table.
- Fix: The table is also copied, and its checks evaluated, when an input is replaced or a number changes its
  type.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: such statements copy the table.
- Stored data: `CHECK TABLE` reports the stale values, and `REPAIR TABLE` recomputes them.
