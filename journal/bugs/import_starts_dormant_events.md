# An import started events that never ran at the source

- Status: fixed
- Kind: loss
- Reproducer: `import/import_starts_dormant_events.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With `event_scheduler=OFF` at the source, a forgotten event deleted rows after the switch.
- Cause: `ENABLE` was taken to mean that the event runs.
- Fix: An event stays disabled, with a warning, unless the scheduler is on and its definer exists.
- Test: `tests/imports/test_events.py::test_events_of_a_source_without_scheduler_stay_disabled`
- Cost: None.
