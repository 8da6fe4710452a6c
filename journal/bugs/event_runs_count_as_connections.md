# Runs of events use up an account's connections

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: As many runs as `--connections` refuse every client with error 1203.
- Cause: `SessionRegistry` counted all sessions.
- Fix: It leaves out runs, which have their own limit of 16.
- Test: `tests/integration/test_event_limits.py::test_runs_do_not_count_as_connections`
- Cost: None.
