# Slow and unstable standbys

## Problem

With 20 ms added to its round trip, a standby took pages from 10 to 260 ms for as long as the fault lasted. One that paused for 0.5 of every
2 s was readmitted each time, which cost 18,447 etcd writes in about 20 s.

## Decision

**Invariant.** An exclusion only makes the owner treat a replica as lost. The removal is the ordinary one, so a wrong verdict costs redundancy for a while and never a commit.

| Choice | Alternative | Why not |
|---|---|---|
| Heartbeats' round trips, and the peer's own sync time | The latency of acknowledgements | One account's import delays its whole link, which would look like a slow peer |
| The third quartile | The median or the maximum | The median misses a peer that is paused half the time, and the maximum reacts to one lost packet |
| The owner decides | The slow server reports itself, as for disks | It cannot see a slow link |
| Also four times the peer's own best round trip | Only the comparison with others | A standby in a distant zone would lose against any nearby link that a move has left. The price is that a peer which is slow at the owner's start stays. |
| Remove at once | Keep it until its replacement is complete | That takes hours for a full server, with slow clients throughout |
| Open a link to a third server when there is none to compare with | A fixed limit | A slowdown of the owner's own network would remove every standby |
| 15 ms | 5 ms | A full queue of 1,000 frames at 1 Gbit/s adds 12 ms |
| Only silence counts as an outage | Every lost connection | Restarts in quick succession would each delay the return to two copies |

An exclusion first counted as a failure. In the fault test, an owner then removed a working standby while the third server was still in the
witness selector's back-off, committed alone, and was killed: the account waited 3.4 s for its restart. An excluded standby now stays until a witness is found.

`SlowStandbyTest` checks the 3 s in virtual time, for a slow link and for slow syncs. A slow *owner* is not moved by this: it sees all its peers as slow.
