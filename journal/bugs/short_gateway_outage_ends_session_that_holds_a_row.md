# A gateway's outage of 0.7 s ended a session that held a contended row

- Status: fixed before any release had it
- Kind: availability
- Reproducer: Pause a gateway for 0.7 s while one of its sessions holds a row that another client waits for.
- Found by: The independent check of `6ef244d5`.
- Symptom: The session lost its transaction, named locks and temporary tables, although it should keep them through 4 s of silence.
- Cause: The owner ended a holder whose gateway had not answered probes for 350 ms.
- Fix: [The early release](../silent-gateways.md) is removed.
- Test: `tests/integration/test_silent_gateway.py::test_contended_holder_keeps_its_session_through_a_short_pause_of_its_gateway`
- Cost: A waiter behind a silent gateway waits about 4 s, as in `c7f2cd31`.
