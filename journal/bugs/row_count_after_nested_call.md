# `ROW_COUNT()` after a nested `CALL` counts only its last statement

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: It is 1 after a procedure that has inserted 3 rows and then 1. MariaDB gives 4.
- Cause: A return left the counts of the last statement.
- Fix: An activation keeps the call's count at its start. That travels beside the signed state, so a replay on release 0.4.0 has the same hash.
- Test: `tests/differential/test_program_cases.py::test_case[row_counts]`
- Cost: None.
