# `SET STATEMENT last_insert_id` outlasts its statement

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: `LAST_INSERT_ID()` keeps the value of the prefix.
- Cause: It is no member of the system variables, which the statement restores.
- Fix: It is restored too.
- Test: `tests/differential/test_program_cases.py::test_case[row_counts]`
- Cost: None.
