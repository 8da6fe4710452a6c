# An UPDATE with a subquery ignored its earlier assignments

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/update_with_subquery_ignores_earlier_assignments.sql`
- Found by: the independent check "SQL answers"
- Symptom: `SET quantity = quantity + 1, total = quantity * price` used the old quantity.
- Cause: Any other use of the name of the table, even in another database, selected the multi-table rules.
- Fix: Uses are compared with their databases. If only materialized tables read the target, assignments apply
  in order to a buffered copy of each row.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
- Stored data: Values that such statements computed can be wrong; recompute them from their inputs.
