# A time from `DOUBLE` seconds could be a microsecond later than MariaDB's

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: `SEC_TO_TIME(1000.3e0)` ended in .300000 instead of .299999. So did `FROM_UNIXTIME`, `MAKETIME`, casts and assignments.
- Cause: The number was taken as its shortest decimal.
- Fix: `to_decimal_seconds` truncates the binary fraction. Intervals keep the shortest decimal, as in MariaDB.
- Test: `tests/integration/queries/numbers_as_times.sql`
- Cost: A stored generated column with such an expression has a new value.
