# An orderly stop failed other processes' reads with error 1317

- Status: fixed
- Kind: promise
- Reproducer: `sessions/orderly_stop_interrupts_forwarded_query.py`
- Found by: the independent check of clients and connectors
- Symptom: At the drain timeout, a stopping server cancelled the statements of gateways' clients too.
- Cause: `Server::stop()` did not distinguish forwarded sessions.
- Fix: It ends only the sessions of its own clients. The others continue on the new owner.
- Test: `tests/integration/test_session_handover.py::test_orderly_stop_fails_no_forwarded_read`
- Cost: none
