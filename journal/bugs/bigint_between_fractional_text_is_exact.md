# A `BIGINT` column between text bounds is compared exactly

- Status: no bug
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: A matrix of operand types, compared with MariaDB.
- Symptom: 123456789012345679 is not `BETWEEN '1.1' AND '123456789012345678'`. MariaDB rounds both to one double.
- Cause: MariaDB compares integers only if both bounds convert to integers, and doubles otherwise.
- Fix: None. MariaDB's manual compares text with an integer as decimals, and with an index, or with `>=` and `<=`,
  MariaDB gives our answer. The independent client check confirmed both.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[plan_dependent_values]`
- Cost: None.
