# A session outlasted account kill and account suspend

- Status: fixed
- Kind: security
- Reproducer: `sessions/session_survives_password_change_and_kill.py`
- Found by: the independent check of the operator's tools
- Symptom: Its gateway was paused during the commands, and the session then resumed and wrote.
- Cause: The commands reached only the sessions that the owner had at that time.
- Fix: `KILL CONNECTION` commits the session's identifier to the system database, and `account kill` and `account
  suspend` raise a stored generation. Each resumption checks both, and the commands wait until their victims have
  ended.
- Test: `tests/integration/test_session_identity.py::test_session_killed_behind_a_paused_gateway_never_resumes`
- Cost: Each kill is a commit, and empties the account's catalog cache. An account keeps its last 10,000
  identifiers.
  After `account kill` or `account suspend`, a session that comes from an owner of an earlier release is closed,
  since it has no generation.
