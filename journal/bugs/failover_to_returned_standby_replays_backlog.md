# A takeover by a standby that had just returned took 6 s

- Status: fixed
- Kind: promise
- Reproducer: `cluster/failover_to_returned_standby_replays_backlog.py`
- Found by: the independent check "client histories"
- Symptom: `status` showed nothing degraded, but the standby had 800 large commits to replay.
- Cause: Readiness counted unapplied commits, whatever their size.
- Fix: Replicas report their unapplied bytes. A candidate is published within 32 MiB, and a standby over 64 MiB slows its account. The throttle compares rates in bytes, so that small commits are not stopped while large ones are replayed.
- Test: `tests/integration/test_replay_backlog.py::test_standby_returns_only_with_a_short_backlog`
- Cost: The account has one copy for longer. A replica of an earlier release reports no bytes.
