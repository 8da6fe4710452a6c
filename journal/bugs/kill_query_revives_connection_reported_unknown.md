# A later `KILL QUERY` revives a connection for which `KILL` gave error 1094

- Status: fixed
- Kind: wrong answer
- Reproducer: `kill_query_revives_connection_reported_unknown.py`
- Found by: the independent check of client histories
- Symptom: With the victim's gateway paused: a move, `KILL` with error 1094, a move back, and `KILL QUERY`. The victim
  can then commit.
- Cause: `revoke_target` erased the revocation by connection id whenever a kill found its session, so that a
  `KILL QUERY` would spare a session that arrived during its own commit.
- Fix: No revocation is withdrawn. A kill that has committed "unknown" stays with that answer: it gives error 1094, and
  closes a session that arrived during the commit. `COM_CHANGE_USER` escaped such a revocation too, as a new login; it is
  now admitted with the revocation count of the previous login.
- Test: `tests/integration/test_kill.py::test_kill_query_does_not_revive_a_connection_that_was_reported_unknown`,
  `KillTest.ClosesAnUnknownSessionThatResumesDuringItsCommit`, `KillTest.ConnectionReportedUnknownCannotChangeItsUser`
- Cost: The time in which `KILL QUERY` closes a connection behind a silent gateway is longer by one commit.
