# Preparing a `SET STATEMENT` changed `LAST_INSERT_ID()`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: The independent check of `6ef244d5`.
- Symptom: `PREPARE ... FROM 'SET STATEMENT last_insert_id = 77 FOR ...'` assigned the value. In a procedure, `sql_mode` stayed assigned likewise. No release has the bug.
- Cause: The preparation applies the assignments, and restored only the session's variables, which hold neither value.
- Fix: It restores both.
- Test: `tests/differential/test_program_cases.py::test_case[variables]`
- Cost: None.
