# An integer parameter in ORDER BY or GROUP BY was ignored

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/order_by_parameter_is_ignored.sql`
- Found by: the independent check "SQL answers"
- Symptom: `ORDER BY ?` did not sort.
- Cause: Only a literal counted as a position.
- Fix: An integer parameter is a position, and the cached plan depends on its value.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
