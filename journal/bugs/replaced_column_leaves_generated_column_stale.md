# A generated column kept the values of a replaced input

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/replaced_column_leaves_generated_column_stale.sql`
- Found by: the independent check "transactions and DDL"
- Symptom: After `DROP price, CHANGE new_price price INT`, it still reflected the dropped column.
- Cause: Only the expression's text decided whether to copy the table.
- Fix: The table is also copied, and its checks evaluated, when an input is replaced or a number changes its
  type.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: such statements copy the table.
- Stored data: `CHECK TABLE` reports the stale values, and `REPAIR TABLE` recomputes them.
