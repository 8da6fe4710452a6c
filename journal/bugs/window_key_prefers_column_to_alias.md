# A window's key read a column instead of the alias

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/window_key_prefers_column_to_alias.sql`
- Found by: the independent check "SQL answers"
- Symptom: `SUM(points) AS points, RANK() OVER (ORDER BY points)` ranked by the column.
- Cause: Keys were bound like other expressions.
- Fix: A bare name resolves as in `ORDER BY`, also to a later item.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
