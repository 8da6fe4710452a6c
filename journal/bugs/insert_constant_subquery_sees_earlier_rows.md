# A constant lookup in INSERT ... VALUES saw the earlier rows

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: `MAX(id)` in a derived table differed from MariaDB. No release had this regression.
- Cause: The decision covered a whole value and no derived tables.
- Fix: It is made for each subquery, through derived tables.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
