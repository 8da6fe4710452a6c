# A stored cast lost the binary collation of its session

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: A check ignored letter case. No release had this regression.
- Cause: Only the character set was recorded.
- Fix: The cast gets the attribute `BINARY`, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
