# The stop of a relay takes the locks of another gateway's sessions

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: A gateway reaches a healthy owner through a relay. After the relay's stop, in one round of three, another client gets a session's named lock, and the session error 1213.
- Cause: After 3 s of silence the router looked for relays once a second, and needed a second round if the new relay answered before the old one had failed. It tried ring successors only for an account without a standby. The owner keeps the locks for 1 s.
- Fix: A failed route checks its relay at once. When that fails, the router asks through all other candidates, ring successors included.
- Test: `tests/faults/test_broken_links.py`, `check_locks_survive_a_relay_stop`
- Cost: At most one more query per account every 40 ms while a relayed route fails.
