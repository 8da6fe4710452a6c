# GROUP BY of an alias gave error 1052

- Status: fixed
- Kind: promise
- Reproducer: `sql/group_by_alias_is_ambiguous.sql`
- Found by: the independent check "SQL answers"
- Symptom: Two joined tables had a column with the name of the alias.
- Cause: The search for a column to prefer threw on ambiguity.
- Fix: Only an unambiguous column is preferred to the alias.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
