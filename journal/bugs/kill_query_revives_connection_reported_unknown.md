# A later `KILL QUERY` revives a connection for which `KILL` gave error 1094

- Status: open
- Kind: wrong answer
- Reproducer: `kill_query_revives_connection_reported_unknown.py`
- Found by: the independent check of client histories
- Symptom: With the victim's gateway paused: a move, `KILL` with error 1094, a move back, and `KILL QUERY`. The victim
  can then commit.
- Cause: The former owner remembers the session, and `revoke_target` erases the revocation by connection id whenever a
  kill finds its session.
- Fix: Not attempted. Dropping the erasure would let a `KILL QUERY` close a session that arrives during its own commit.
- Test: `tests/integration/test_kill.py::test_kill_query_does_not_revive_a_connection_that_was_reported_unknown`, expected to fail
- Cost: None.
