# A committed write got error 1053

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/committed_write_gets_error_1053.py`
- Found by: the independent check of clients and connectors
- Symptom: With no owner for 30 s, a write in flight got an error although it was stored.
- Cause: The gateway reported the routing timeout, and any refusal of the resumption, whatever the outcome of the
  statement.
- Fix: Once any attempt of a statement has had an unknown outcome, or has ended the open transaction, a failed
  resumption closes the connection without a packet.
- Test:
  `tests/integration/test_replay_evidence.py::test_unknown_outcome_closes_the_connection_without_an_error_packet`,
  `tests/integration/test_replay_evidence.py::test_missing_owner_denies_no_implicit_commit`
- Cost: A read in flight also gets error 2013 in place of 1053, since the gateway does not parse statements.
