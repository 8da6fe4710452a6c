# A view with EXISTS (SELECT t.* ...) was unreadable

- Status: fixed
- Kind: promise
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: Each read gave error 1051 if the alias was reused. No release had this regression.
- Cause: The table was renamed, but not the star.
- Fix: That star is stored without a qualifier.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
