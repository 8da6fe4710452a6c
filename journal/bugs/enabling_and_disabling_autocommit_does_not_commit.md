# SET autocommit = 1, autocommit = 0 did not commit

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: a follow-up of SQL leads
- Symptom: A later `ROLLBACK` undid the writes.
- Cause: Only the final value was compared with the old one.
- Fix: Any assignment that enables autocommit commits.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
