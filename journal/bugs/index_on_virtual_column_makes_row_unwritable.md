# A new index on a VIRTUAL column made a row unwritable

- Status: fixed
- Kind: promise
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: An update of another column gave error 1365.
- Cause: The index build did not evaluate the column, whose warnings had been ignored.
- Fix: In strict mode the build evaluates it, and fails as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
