# An assignment to a variable had its operand's coercibility

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: a replay of MariaDB's test statements
- Symptom: `COERCIBILITY(@a := 'a')` was 4 instead of 2.
- Cause: The node copied its operand's type.
- Fix: Assigned text is implicit, like a read of the variable.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
