# A killed transaction was replayed and committed

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/killed_transaction_is_replayed_and_commits.py`
- Found by: the independent check of client histories
- Symptom: `KILL` succeeded while the victim's gateway was cut off. The victim's `COMMIT` succeeded later.
- Cause: A kill only closed a stream.
- Fix: `KILL CONNECTION` commits the session's identifier to the system database, and `account kill` and `account
  suspend` raise a stored generation. Each resumption checks both, and the commands wait until their victims have
  ended.
- Test: `tests/integration/test_session_identity.py::test_session_killed_behind_a_paused_gateway_never_resumes`
- Cost: Each kill is a commit, and empties the account's catalog cache. An account keeps its last 10,000
  identifiers.
