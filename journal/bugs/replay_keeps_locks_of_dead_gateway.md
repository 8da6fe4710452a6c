# A replay kept its locks after its gateway had died

- Status: fixed
- Kind: promise
- Reproducer: `sessions/replay_keeps_locks_of_dead_gateway.py`
- Found by: the independent follow-up of the cluster check
- Symptom: Other sessions waited for up to 25 s.
- Cause: The end of the stream cancelled no resumption.
- Fix: A task watches the stream during a replay, and cancels all of its statements.
- Test: `tests/integration/test_replay_evidence.py::test_blocked_replay_lasts_as_long_as_its_gateway`
- Cost: One short task for each resumption of an open transaction.
