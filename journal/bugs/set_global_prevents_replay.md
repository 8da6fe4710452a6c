# `SET GLOBAL` within a transaction prevented its replay

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check of sessions
- Symptom: After a failover the transaction got error 1213, for which the manual lists no such cause.
- Cause: The statement commits beside the transaction, so it counted as an effect that a replay must not repeat.
- Fix: A replay evaluates the statement, and omits that commit.
- Test: `tests/integration/test_session_recovery.py::test_replay_does_not_repeat_set_global`
- Cost: During a rolling upgrade, an owner of release 0.4.0 that replays it sets the default again.
