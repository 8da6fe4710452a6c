# A long replay ended in error 1053 although the account had an owner

- Status: fixed
- Kind: hang
- Reproducer: `sessions/long_replay_closes_connection.py`
- Found by: the independent check of client histories
- Symptom: A transaction whose statements took longer than `sql.routing_timeout` was never resumed.
- Cause: That timeout covered the resumption, which includes the replay.
- Fix: A resumption with a journal has no deadline, like any statement. Skipping its reads was rejected, since they
  take metadata locks.
- Test: `tests/integration/test_replay_evidence.py::test_blocked_replay_lasts_as_long_as_its_gateway`
- Cost: none
