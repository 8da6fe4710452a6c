# An event that selected large rows escaped the time limit

- Status: fixed
- Kind: promise
- Reproducer: `clients/event_escapes_statement_time.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A loop that selected 1 MiB ran for ever, whatever `--statement-time` was.
- Cause: Each MiB of results restarted the limit, also if it was discarded.
- Fix: Discarded rows do not restart it.
- Test: `tests/integration/test_program_recovery.py::test_discarded_rows_do_not_restart_the_time_limit_of_an_event`
- Cost: None.
