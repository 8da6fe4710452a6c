# `GROUP_CONCAT` of a view's `BIT` column keeps its bytes in a grouped join

- Status: no bug
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: With `ORDER BY`, over `view JOIN table USING (…) GROUP BY`, it gives bytes where MariaDB gives digits.
- Cause: MariaDB's answer depends on whether the value passes through a temporary table.
- Fix: None. With `FORCE INDEX`, or with eight rows instead of two, MariaDB gives bytes too, as the independent client
  check confirmed for the hint. Always giving digits was wrong for [merged
  views](results_depend_on_temporary_tables.md).
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[plan_dependent_values]`
- Cost: None.
