# SHOW WARNINGS reset FOUND_ROWS()

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: A connector that read warnings after `SQL_CALC_FOUND_ROWS` got 0.
- Cause: Every result set assigned the count.
- Fix: `SHOW WARNINGS` and `SHOW ERRORS` leave it.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
