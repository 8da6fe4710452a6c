# `KILL QUERY` during a move closed the connection of a `CALL`

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of the clients
- Symptom: The client got error 2013 instead of 1317, and lost its session. 0.4.0 has it too.
- Cause: The new owner noticed the cancellation before it had decoded the call's state, and `fail_call()` closed the connection after every error at that point.
- Fix: An interruption at that point ends the call with its error, as it does between any two steps. A recovered commit that the client has not heard of still closes the connection.
- Test: `tests/integration/test_kill.py::test_call_that_is_cancelled_during_a_move_keeps_its_session`
- Cost: None.
