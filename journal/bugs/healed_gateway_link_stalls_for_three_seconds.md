# A gateway's link that returns after 1.6 s stalls its sessions for 3 s

- Status: open
- Kind: promise
- Reproducer: `healed_gateway_link_stalls_for_three_seconds.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Packets from a gateway to the owner were dropped for 1.5 to 1.7 s, and a client waited for over 3 s. A longer cut stalls it for 1.7 s.
- Cause: `RemoteBackend::is_owner_lost` waits 600 ms before it changes to a relay. If the route recovers in that time, the session stays on a connection whose next TCP retransmission is 1.6 s away.
- Fix: Not attempted. The session should resume on a new connection. A shorter `kPathRecoveryTimeout` would cost sessions their locks and temporary tables.
- Test: `tests/faults/test_healed_link.py`, expected to fail. The mark is not strict, because the link must return within a short interval.
- Cost: None.
