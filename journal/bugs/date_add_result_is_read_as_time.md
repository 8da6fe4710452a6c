# Time functions misread the date that `DATE_ADD` returns

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/date_add_result_is_read_as_time.sql`
- Found by: The independent check "SQL answers".
- Symptom: `2024-02-29` became 00:20:24.
- Cause: Only numeric conversions knew that the text is a date.
- Fix: `read_temporal` reads such text by its own form, whatever the caller prefers.
- Test: `tests/integration/queries/time_conversions.sql`
- Cost: None.
