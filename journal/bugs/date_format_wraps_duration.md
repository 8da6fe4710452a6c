# `DATE_FORMAT` wrapped a duration at 24 hours

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/date_format_wraps_duration.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: 27:45 was printed as 03:45, and -01:30 as 22:30.
- Cause: A `TIME` was converted to a datetime first.
- Fix: A `TIME` argument stays a time.
- Test: `tests/integration/queries/time_conversions.sql`
- Cost: None.
