# A partly received result failed on a copy that was made while it ran

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check of sessions
- Symptom: An autocommit `SELECT` streamed for over 5 s while its account moved or got a new standby. When the server of the read then stopped or failed, the client got error 1213.
- Cause: A new copy omits the archived history that no open transaction needs. Reads outside a transaction are not registered, so the copy could not rebuild their snapshots.
- Fix: A snapshot's missing history is read from the archive. Registering every read would cost a lock for each, and would miss those that stay on a former owner or have yet to resume after a failover.
- Test: `tests/integration/test_archived_history.py::test_partial_result_continues_on_a_copy_without_its_history`
- Cost: Such a read waits for the archive, within its time limit. If the archive fails, it still gets error 1213.
