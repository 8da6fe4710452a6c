# An event's interval in hours ignores daylight saving time

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/event_interval_shifts_with_daylight_saving.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `EVERY 12 HOUR` runs one hour away from its local time after a change of the offset.
- Cause: `get_occurrence` adds intervals that are no multiple of a day in UTC, and MariaDB in local time.
- Fix: All intervals are added in local time. A skipped time runs at the transition, and a repeated one once. Intervals of up to an hour run in both passes of a repeated hour, so that they never pause.
- Test: `tests/differential/test_program_cases.py::test_case[event_schedules]`, `EventTimersTest`
- Cost: A stored timer keeps its time, so the first interval after the upgrade can be an hour shorter or longer.
