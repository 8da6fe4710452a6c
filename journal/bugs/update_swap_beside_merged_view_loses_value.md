# An UPDATE with a subquery on an ordered view did not swap two columns

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: `SET a = b, b = a` gave both the same value. No release had this regression.
- Cause: The choice of sequential assignments used tenantdb's rule for merging, which is narrower than
  MariaDB's.
- Fix: It uses MariaDB's rule.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
