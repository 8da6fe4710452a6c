# `OPEN` reset `ROW_COUNT()`

- Status: fixed before any release had it
- Kind: wrong answer
- Reproducer: `UPDATE …; OPEN c; SELECT ROW_COUNT()`
- Found by: The independent check of `6caf671d`.
- Symptom: It returned 0.
- Cause: The result that sets `FOUND_ROWS()` replaced both counts.
- Fix: `OPEN` restores the previous `ROW_COUNT()`.
- Test: `tests/differential/test_program_cases.py::test_case[cursors]`
- Cost: None.
