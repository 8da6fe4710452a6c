# An import recomputed `STORED` columns in UTC

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/import_recomputes_stored_column_in_utc.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A row that was written after the comparison got another value.
- Cause: The destination computes the value again, without the writer's time zone.
- Fix: Each applied row's stored values are checked against the binlog's, and a lasting difference stops the import before the switch.
- Test: `tests/imports/test_rows.py::test_stored_value_that_depends_on_the_session_stops_the_import`
- Cost: Such an account cannot be imported, and `--check` does not predict that.
