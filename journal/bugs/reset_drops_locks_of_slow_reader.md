# A reset on a relayed path takes the locks of a session with a large unread result

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: After one TCP reset, another client gets the session's named lock, and the result ends in error 1213.
- Cause: The session's fiber waits for its client and cannot resume. `HandoverTracker` reported sessions only after a change of the route, which this reset does not cause.
- Fix: While a session with a transaction or locks sends a result of several pieces, the tracker checks its stream every 100 ms, and reports it after a reset.
- Test: `tests/faults/test_broken_links.py`, `check_slow_reader_keeps_locks_after_a_reset`
- Cost: One registration for each such result.
