# Two holders of one row lock both committed after a pause of the owner

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/replay_misses_lost_locks.py`
- Found by: the independent check of clients and connectors
- Symptom: A read ended on the former owner, and its transaction was then replayed although another had used its
  lock.
- Cause: The former owner had become the standby, so the read's reply carried a sequence beyond the receipt of the
  lock loss.
- Fix: A closed manager reports no visible sequence. The session's own last commit still raises the known sequence,
  or its receipt would answer the next request.
- Test: `tests/integration/test_replay_evidence.py::test_read_that_ends_on_the_former_owner_hides_no_lock_loss`
- Cost: none
