# A long queue of TLS handshakes let all begin and none end

- Status: fixed
- Kind: availability
- Reproducer: N concurrent RPC calls on new connections, each repeated 40 ms after a failure, with both nodes on one CPU
- Found by: the fleet of 402 servers
- Symptom: A machine froze for about 0.5 s, which closed many links. For the next 45 s it was 1 to 2% idle, refused 21,700 connections as "timed out behind other TLS handshakes", and lost 11,284 accounts.
- Cause: Every step of a handshake queued behind all others in `HandshakeExecutor`, and a connection has 2 s in total. With more than 2 s of work queued, each handshake did its first steps, and timed out before its last.
  Its peer dialled again after 40 ms, so the queue never shrank.
- Fix: Once a side has sent a message, its further steps overtake those of new handshakes. The concurrency and the timeouts are unchanged. A growing backoff was not built, since it would delay a returning link.
  [In a fleet with a quarter of the accounts](../fleet-archive.md#after-the-fixes), a frozen machine was then saturated for 3 to 6 s. A starved machine still refuses the handshakes that it cannot finish in 2 s.
- Test: `HandshakeExecutorTest.ContinuationOvertakesNewHandshakesWithoutStarvingThem` checks the order. The reproducer depends on the CPU's speed, and is not in the suite.
- Cost: One more semaphore for the first steps.

Calls that succeeded within 20 s, and the time until the last. Both builds ran side by side on a shared machine at load averages near 65.

| N | Before | After |
|---|---|---|
| 100 | All, in 1.1 and 1.2 s | All, in 1.4 and 1.2 s |
| 300 | 27, 5, 16 | All, in 3.8, 4.7 and 3.6 s |
| 1,000 | 1, 0, 5 | All, in 12.3, 16.7 and 13.9 s |

With one executor for both sides, as in a process that dials as much as it accepts, 1,000 calls had 0 successes before and only 92 after: each handshake then passes the queue of new ones on both sides.
