# A new owner removed a healthy standby whose attach waited behind other accounts' records

- Status: fixed
- Kind: availability
- Reproducer: simulator seed 1408 at `2472d432`
- Found by: a sweep of the simulator
- Symptom: An account with three copies lost a standby 1 s after a move, without a fault.
- Cause: A neighbour's 2,020 small commits had passed the destination's empty window together, and left 3.7 MB on each of its links. The attach arrived behind them, after 2.2 s.
  The link's progress excuses a following feed, but an attaching one had only the feed timeout.
- Fix: That timeout starts anew while the link delivers records that precede the attach. It is not extended once later records are acknowledged, or after the replica has refused an attach.
  By reading, the standby still takes over if the attach takes much longer, since it cannot see the queue.
- Test: `OverloadTest.StandbyWhoseAttachWaitsBehindABurstIsNotRemoved`. The seed passes with this fix alone.
- Cost: The moved account's commits wait for the attach.
