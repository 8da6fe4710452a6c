# A time from `DOUBLE` seconds can be a microsecond later than MariaDB's

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: `SEC_TO_TIME(1000.3e0)` ends in .300000, and in .299999 on MariaDB. `FROM_UNIXTIME` differs likewise.
- Cause: By reading, the number is taken as its shortest decimal, and MariaDB truncates the binary fraction.
- Fix: Not attempted. It would make stored generated columns stale.
- Test: `tests/known_bugs/double_seconds_differ_by_a_microsecond.sql`, expected to fail
- Cost: None.
