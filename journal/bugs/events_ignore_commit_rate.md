# Events ignore the commit rate

- Status: open
- Kind: promise
- Reproducer: `clients/events_ignore_commit_rate.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: 300 events commit 600 times per second under `--commit-rate 5`.
- Cause: The commits that start and end a run have no limits.
- Fix: Not attempted. A run's start must be charged to the rate, but not to the storage limit.
- Test: `tests/integration/test_open_event_bugs.py::test_events_obey_the_commit_rate`, expected to fail
- Cost: None.
