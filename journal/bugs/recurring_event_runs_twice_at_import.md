# A recurring event ran twice for one time at an import

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/recurring_event_runs_twice_at_import.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Both sides ran it in the second of the switch.
- Cause: The destination did not know the last run.
- Fix: It is enabled with a timestamp after that run.
- Test: `tests/imports/test_events.py::test_recurring_event_continues_after_its_last_run`
- Cost: None.
