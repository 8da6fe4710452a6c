# An event's interval in hours ignores daylight saving time

- Status: open
- Kind: wrong answer
- Reproducer: `sql/event_interval_shifts_with_daylight_saving.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `EVERY 12 HOUR` runs one hour away from its local time after a change of the offset.
- Cause: `get_occurrence` adds intervals that are no multiple of a day in UTC, and MariaDB in local time.
- Fix: Not attempted. Short intervals need rules for the skipped and the repeated hour, and stored timers hold times of the present rule.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[event_interval_shifts_with_daylight_saving]`, expected to fail
- Cost: None.
