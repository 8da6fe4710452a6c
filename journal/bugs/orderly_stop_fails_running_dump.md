# An orderly stop of the owner failed a running dump with error 1213

- Status: fixed
- Kind: promise
- Reproducer: `sessions/orderly_stop_fails_running_dump.py`
- Found by: the independent check of clients and connectors
- Symptom: A forwarded read of a session with locks or temporary tables was still running when the former owner
  exited.
- Cause: Its outcome was unknown, so the new owner rolled back all that the hand-over had carried.
- Fix: Each transaction has a version, which its session exports. With an equal version, the lost request has not
  changed it, and the session resumes it.
- Test: `tests/integration/test_session_handover.py::test_orderly_stop_fails_no_forwarded_read`
- Cost: none
