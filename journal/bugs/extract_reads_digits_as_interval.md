# `EXTRACT(DAY_SECOND FROM '101')` was 101

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: MariaDB gives NULL. `DAY_MICROSECOND` read six digits as a date.
- Cause: Any text that is no date was read as a time.
- Fix: For a unit with days, such text needs a delimiter. `DAY_MICROSECOND` prefers a time, as the smaller units do.
- Test: `tests/integration/queries/numbers_as_times.sql`
- Cost: A stored generated column with such an expression has a new value.
