# After two recoveries, an INSERT got the reply of an earlier one

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/resume_on_recovered_copy_repeats_earlier_reply.py`
- Found by: the independent follow-up of the cluster check
- Symptom: One session outlasted `account recover` on an old copy and then on the newer one.
- Cause: The gateway adopted the old copy's lower sequence.
- Fix: A session does not resume on an owner whose sequence is below the one that it has seen. Such an owner first
  confirms its role, and the connection closes if it is the true one. The known sequence then never falls, so
  receipts need no request number. Merely keeping the higher sequence would hide the next receipt, and run a
  statement twice.
- Test: `tests/integration/test_replay_evidence.py::test_session_that_has_seen_a_discarded_commit_is_closed`
- Cost: `account recover --accept-data-loss` closes the sessions that had seen a discarded commit.
