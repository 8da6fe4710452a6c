# Starts of events delay clients' commits at a low commit rate

- Status: fixed
- Kind: other
- Reproducer: 40 due events at `--commit-rate 1`
- Found by: An independent check of `f51ed5b6`.
- Symptom: An insert waits 17 s, and `ALTER EVENT` 47 s.
- Cause: 16 starts waited for their turns at once, each with the lock of its event.
- Fix: At most one second's worth of starts wait. The commits of running events still queue as those of sessions do.
- Test: `tests/integration/test_event_limits.py::test_starts_of_events_do_not_fill_the_queue_of_the_commit_rate`
- Cost: Below 16 commits per second, a start can be 100 ms later.
