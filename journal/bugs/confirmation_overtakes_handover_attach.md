# The first read after a hand-over could take two round trips

- Status: fixed
- Kind: promise
- Reproducer: the test, after an unrelated change of its schedule
- Found by: the simulator
- Symptom: With a round trip of 30 ms, the first read on the new owner took 60 ms.
- Cause: The new owner confirms reads without waiting for the reply to its attach, and on another connection. A confirmation that arrived first was refused, and repeated.
- Invariant: A replica confirms only a feed that is open after the query has arrived. A later answer keeps that.
- Fix: The first query about a new feed waits up to 2 ms for its attach. Each feed can delay a stream only once.
- Test: `HandoverTest.PauseIsHalfARoundTripAndOneSyncWithoutTheDirectory`
- Cost: A first query about a closed feed delays the other accounts' confirmations on its stream by up to 2 ms, or by 20 of the timer's ticks.
