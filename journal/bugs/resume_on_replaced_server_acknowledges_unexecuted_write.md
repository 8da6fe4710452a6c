# A write was acknowledged with the reply of an earlier one

- Status: fixed
- Kind: loss
- Reproducer: `sessions/resume_on_replaced_server_acknowledges_unexecuted_write.py`
- Found by: the independent follow-up of the cluster check
- Symptom: A gateway resumed sessions on a replaced process at an old address. After its death, inserts were
  acknowledged and not stored.
- Cause: The gateway adopted that process's lower sequence, so an earlier receipt matched the next lost request.
- Fix: A session does not resume on an owner whose sequence is below the one that it has seen. Such an owner first
  confirms its role, and the connection closes if it is the true one. The known sequence then never falls, so
  receipts need no request number. Merely keeping the higher sequence would hide the next receipt, and run a
  statement twice.
- Test: `tests/integration/test_replay_evidence.py::test_session_that_has_seen_a_discarded_commit_is_closed`
- Cost: none
