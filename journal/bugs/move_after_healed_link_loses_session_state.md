# A move just after a cut link had healed gave error 1213

- Status: fixed
- Kind: promise
- Reproducer: `sessions/move_after_healed_link_loses_session_state.py`
- Found by: the independent check of client histories
- Symptom: Sessions lost their locks and transactions in a move. `test_promises_hold_under_faults[network-1]` failed
  in that way now and then.
- Cause: A gateway sent a statement on a path that it then gave up. The outcome was unknown, so the new owner rolled
  back all that the move had carried.
- Fix: Each transaction has a version, which its session exports. With an equal version, the lost request has not
  changed it, and the session resumes it. The abandoned attempt may also have arrived and taken the transactions.
  The gateway therefore keeps its stream open until the next resumption, which takes them over.
- Test: `tests/integration/test_session_handover.py::test_orderly_stop_fails_no_forwarded_read`
- Cost: 10 bytes in each reply for each open transaction.
