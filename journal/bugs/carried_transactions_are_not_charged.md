# A move's destination did not charge carried transactions

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a lead of the independent check of `c7f2cd31`
- Symptom: After a move of eight open transactions of 3 MiB, `tenantdb_session_memory_bytes` was 0 on the destination. So a server that several others drain into could
  exceed `limits.server_memory`, and would evict the wrong sessions.
- Cause: The write sets and locks are allocated by the import, outside any session's request.
- Fix: A session adopts its transaction's memory when it resumes it, and keeps that charge until the transaction ends.
- Test: `tests/integration/test_resource_isolation.py::test_destination_charges_carried_transactions_to_their_sessions`
- Cost: The charge stays after a spill has freed the write set, which overstates it by up to 8 MiB. Until the sessions resume, only the account's limit for transactions applies.
