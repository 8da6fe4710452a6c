# `ALTER EVENT` removed the end time

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/alter_event_schedule_drops_end_time.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: After `ON SCHEDULE EVERY` without `ENDS`, the event ran for ever.
- Cause: The new schedule was built without the old end time.
- Fix: A recurring schedule keeps it.
- Test: `tests/differential/test_program_cases.py::test_case[metadata]`
- Cost: None.
