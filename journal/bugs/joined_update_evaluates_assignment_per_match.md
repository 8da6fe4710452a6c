# A joined UPDATE evaluated an assignment for every match

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/joined_update_evaluates_assignment_per_match.sql`
- Found by: the independent check "SQL answers"
- Symptom: `SET n = (@n := @n + 1)` stored 1, 4, 6.
- Cause: The query block evaluated assignments before repeated rows were dropped.
- Fix: They are evaluated only for a new row key.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
