# A move failed the first streamed read of a transaction with error 1213

- Status: fixed
- Kind: promise
- Reproducer: `sessions/move_fails_first_read_without_autocommit.py`
- Found by: the independent check of clients and connectors
- Symptom: With autocommit off, a streamed first statement could not continue on the new owner.
- Cause: The first attempt began the transaction, so the status flags after the columns differed in the second.
- Fix: The trace records the flags of the first attempt.
- Test: `tests/integration/test_session_handover.py::test_result_that_needs_its_owner_again_has_each_row_once`
- Cost: 2 bytes in each trace.
