# '20240131T120000Z' was read as the zero date

- Status: fixed
- Kind: loss
- Reproducer: `sql/compact_datetime_with_suffix_becomes_zero_date.sql`
- Found by: The independent check of clients and SQL.
- Symptom: A cast gave NULL, and a non-strict write stored the zero date.
- Cause: The form without delimiters was recognized only at the end of the text.
- Fix: Trailing text without digits or punctuation is accepted, with a warning.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_text]`
- Cost: None.
- Stored data: Such zero dates must be imported again.
