# A derived table's literals overrode a column's collation

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/derived_literal_has_implicit_collation.sql`
- Found by: the independent check "SQL answers"
- Symptom: A join gave error 1267, or matched rows of another letter case.
- Cause: Materialization made every coercibility implicit.
- Fix: The column keeps the coercibility of its expression.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
