# A gateway's link that returns after 1.6 s stalls its sessions for 3 s

- Status: fixed
- Kind: promise
- Reproducer: `healed_gateway_link_stalls_for_three_seconds.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Packets from a gateway to the owner were dropped for 1.5 to 1.7 s, and a client waited for over 3 s. A longer cut stalls it for 1.7 s.
- Cause: `RemoteBackend::is_owner_lost` waits 600 ms before it changes to a relay. If the route recovers in that time, the session stays on a connection whose next TCP retransmission is 1.6 s away.
- Fix: A session that has seen the path change at least 600 ms ago leaves a connection whose third retransmission is unanswered, and resumes on a new one, as it would through a relay.
  A timer alone was rejected: after a cut of 0.7 to 1.4 s the third retransmission succeeds, and a session that has left by then may lose its locks and temporary tables.
- Test: `tests/faults/test_healed_link.py`. Its original cuts showed the stall in only one of three runs, so three more keep the session's own connection blocked: 4.5 s each before the fix, and 1.8 s after it.
- Cost: Such a session is treated like one after a longer cut, instead of waiting with its state. A request that starts after the link has returned can still wait for up to 1.6 s.
