# A view's column list broke references to its aliases

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/view_column_list_replaces_aliases.sql`
- Found by: the independent check "SQL answers"
- Symptom: `ORDER BY` read a column instead of the alias, and `HAVING` gave error 1356.
- Cause: The printer replaced the aliases but not the references to them.
- Fix: A query that refers to a replaced alias keeps its aliases, and `SHOW CREATE VIEW` prints the column
  list.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: none
- Stored data: A view that an earlier release stored keeps its text, which lacks the information. Create it
  again from its original statement.
