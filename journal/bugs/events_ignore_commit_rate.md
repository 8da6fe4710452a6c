# Events ignore the commit rate

- Status: fixed
- Kind: promise
- Reproducer: `clients/events_ignore_commit_rate.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: 300 events commit 600 times per second under `--commit-rate 5`.
- Cause: The commits that start and end a run have no limits.
- Fix: A run's start waits for its turn like a client's commit. Its end does not, so that a finished run always loses its record. At a rate of 0, events wait, where a one-time event used to fail and be dropped.
- Test: `tests/integration/test_event_limits.py::test_events_obey_the_commit_rate` and `test_event_waits_while_the_commit_rate_is_zero`
- Cost: Events take turns from the account's clients. Empty events can reach twice the rate.
