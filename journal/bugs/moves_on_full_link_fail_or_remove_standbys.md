# Moves on a full link fail, or healthy standbys are removed

- Status: fixed
- Kind: promise
- Reproducer: One link of 100 Mbit/s to both peers, an HTB class with a queue of 150 kB on the sender. One account fills it from 8 connections with rows of 200 kB.
  30 accounts that each update a row of 10 kB every 150 ms are moved at once, with default settings.
- Found by: the independent check of `61d44ecb`
- Symptom: Of three runs of `3a837775`, one failed 14 moves with "no progress for 60 s: waiting for a shorter pause". The other two removed 11 and 14 standbys with
  "no acknowledgement", and those accounts' writes stalled for up to 2.2 s. Witnesses replaced the standbys, and no account committed alone.
- Cause: There are two, and a third effect.
  1. Failed moves. All had the busy account's standby as their destination. While a window is full, `LinkWindow::Share::admit_records` allows one flight at a time for all
     candidates together, and a probe waits for its feed's records. Its latency is thus about the number of moves times the link's queueing delay, up to 3.7 s here,
     and `FenceTimer` accepts at most 300 ms.
  2. Removed standbys. All were on the other peer. For 1.75 s `ss` showed that connection with over 230 kB unsent, nothing in flight and no retransmission. It advanced by one
     segment in about 210 ms. Apparently the sender's own queue, which the busy connection keeps nearly full, drops each large GSO packet, and TCP retries only with its probe timer.
     With `gso_max_segs 1` three runs had no removal and no update over 0.6 s, but 12 to 17 failed moves. The end of `Move::yields_to_commits` is not the cause:
     the first stall over 1 s came 2 s after the moves' start, and the removals 39 and 57 s after that end.
  3. A move that yields also throttles its account. `WriteThrottle` takes a lag of 100 ms for a slow replica, and a full window adds that much at any write rate.
     In a simulation the limit began after 10 s, and cut the account's commits to a quarter at a lag of 0 or 1 commits.
- Fix: For the first cause, candidates share half of a full window's bytes. For the second, `SegmentLimiter` keeps a slow connection's packets to about 1 ms.
  [The journal](../replication-window.md#background-feeds-and-short-queues) has the runs. For the third effect, the throttle [accepts a lag of 300 ms](../hot-moves.md#a-neighbour-that-fills-the-link) while commits wait for a link; `ThrottledMoveTest.TheQueueOfANeighboursCommitsStartsNoLimit` shows it.
- Test: `FullLinkTest.MovesCompleteWhileANeighbourFillsTheLinkToTheirDestination` and `SegmentLimiterTest`. The simulated network drops no packets, so only
  `bench/busy_neighbour.py` shows the removals.
- Cost: While candidates lag on a full link, its commits get half of it. Below 64 MB/s, a write of 128 KiB takes up to eight system calls.
