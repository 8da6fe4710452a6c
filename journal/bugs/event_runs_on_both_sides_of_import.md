# A one-time event ran on both sides of an import

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/event_runs_on_both_sides_of_import.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: An event that became due during the import ran again in tenantdb.
- Cause: Its status was read at the start of the round, and the binlog lacks the scheduler's changes.
- Fix: Status and last run are read at the fence.
- Test: `tests/imports/test_events.py::test_event_that_completes_during_the_import_does_not_run_again`
- Cost: Three queries in the pause.
