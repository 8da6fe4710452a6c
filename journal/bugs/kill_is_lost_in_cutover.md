# During a move, KILL missed its victim or had no effect

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/kill_is_lost_in_cutover.py`
- Found by: the independent check of clients and connectors
- Symptom: `KILL` got error 1094 for a live connection, or succeeded before the victim's successful `COMMIT`.
- Cause: The destination answered before the gateways' first reports, and the source killed a session that it had
  already exported.
- Fix: `KILL CONNECTION` commits the session's identifier to the system database, and `account kill` and `account
  suspend` raise a stored generation. Each resumption checks both, and the commands wait until their victims have
  ended. In its first second, an owner waits for reports before it answers with error 1094. `KILL QUERY` runs inside
  the outer gate.
- Test: `tests/integration/test_session_identity.py::test_kill_finds_and_ends_its_victim_during_moves`
- Cost: Each kill is a commit, and empties the account's catalog cache. An account keeps its last 10,000
  identifiers.
