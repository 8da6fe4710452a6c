# Many GET_LOCK calls stopped a server during a move

- Status: fixed
- Kind: hang
- Reproducer: `guards/named_lock_calls_stop_server_during_move.py`
- Found by: the independent check of guards and bad input
- Symptom: A move under a statement with 100,000 calls took over 12 s, and other accounts failed over.
- Cause: The export searched the statement's list of calls for each held lock.
- Fix: The statement keeps a count for each name.
- Test: `tests/integration/test_session_handover.py::test_move_carries_a_statement_with_many_named_lock_calls`
- Cost: none
