# ALTER TABLE ... COLLATE DEFAULT alone did nothing

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: New columns kept the old collation.
- Cause: The statement was taken as having no clause.
- Fix: `DEFAULT` counts as a change.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
