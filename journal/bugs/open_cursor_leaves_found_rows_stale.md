# `OPEN` did not set `FOUND_ROWS()`

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/open_cursor_leaves_found_rows_stale.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A loop over that count processed too few rows.
- Cause: The step returned no result, so its counts were not recorded.
- Fix: It returns the query's count.
- Test: `tests/differential/test_program_cases.py::test_case[cursors]`
- Cost: None.
