# The one-message hand-over

## Problem

In [the first protocol](cutover.md) the destination became the owner by a compare-and-swap (CAS) in etcd,
between the fence and the first write. In a fleet of 400 the pause was 13 ms at the median and 37 ms at
p99. When etcd lost its majority for 8 s, fenced accounts stopped for 8.3 s, and at its quota they stopped
for good. `f402ca6` is the last commit with that protocol.

The code had no state that drove a cutover. It crossed 13 classes, five of them held fence state, and
`~Move` decided the outcome. Each account's actor also waited for etcd, so it could not answer a peer
while etcd was frozen.

## Design

etcd decides which two copies are the members. Ownership passes between them by one message.
[Moves](../docs/moves.md#cutover) has the steps, and [replication](../docs/replication.md) the rules and states.

`RoleMachine` was written directly for the new protocol. A step with unchanged behaviour would have needed
the states for an unanswered switch, which the next step deletes. It takes an observation and an event, and
returns actions. Most decisions depend on the observation alone, so a missed wake-up delays a decision and
never changes it. Directory requests are actions that run in the background.

### Differences from the proposal

The proposal had 25 rules and leases, and let ownership pass back and forth any number of times without
etcd. Its record's owner field meant nothing. Three things changed.

1. **No leases.** [Reads are confirmed with the standby](leases-and-failover.md).
2. **At most one hand-over for each revision,** and only where the record names the standby as a move's
   destination. A move must be in the record anyway, to outlive its command, so handing back costs no
   further write. Every other record's owner field stays exact, and versions have a total order: revision,
   then epoch. Routers, the command line and the rebuild keep using whole records.
3. **The destination applies the tail before it serves.** The store builds a term on an applied log. To
   avoid a round trip for the source's acknowledgement, the source sends the hand-over after its own sync,
   which runs beside the destination's. The cost is the rest of one sync in the pause.

| Proposed rule | Here |
|---|---|
| 1-3: publish first, wait for the candidate, no hand-over during a publication | Kept. No fence starts during any unanswered write. |
| 4, 6: fence reads, send in log order | Kept. The source ends its term before it sends. |
| 5: after the fence, acknowledge only up to the destination's watermark | Replaced. The source completes a commit once both copies hold it, since the destination always applies the whole log before it reads. |
| 7: accept only on the original connection | Kept for the fast path. A late or repeated hand-over is harmless, since it is void on any later revision. |
| 8, 12, 14, 18: leases and promises | Gone with the leases |
| 9: the owner field never grants ownership | Replaced. A later revision without the hand-over voids it. The source then closes the destination's feed, confirms the record and attaches before it serves. |
| 10, 11, 13, 15-17, 19, 20, 24 | Kept |
| 21-23: election between two non-owners | Replaced. Nobody is elected: the source's record makes the destination the owner, and the source discards records that never arrived. After a restart the longer log wins, as before. |
| 25: an unanswered CAS never blocks a lease | Kept for feeds: a standby follows while its takeover is unanswered. |

Two rules are new. A confirmation skips one epoch if a hand-over may have used it. A restarted candidate
does not write a record that allows a hand-over, or its restart would void one.

The price of the second difference: if the source restarts and reaches etcd before the destination does,
the account returns to the source, and the move runs again.

## Checks

`tests/model` is the proposal's model rewritten for these rules. It checks for lost commits and stale reads.
Removing any of its 15 rules gives a violation.

| Servers | Writes | Moves | Publications | Other CASes | Disconnects | Restarts | Old disks | States |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 2 | 0 | 2 | 1 | 1 | 1 | 9,169,483 |
| 2 | 1 | 1 | 0 | 2 | 1 | 2 | 1 | 1,185,749 |
| 3 | 1 | 1 | 1 | 1 | 0 | 1 | 1 | 4,317,234 |
| 3 | 1 | 1 | 2 | 2 | 0 | 0 | 0 | 7,206,683 |

It has no epochs, empty disks or rebuilds, and does not check that service resumes without etcd. The simulator
covers those: `handover_test.cpp` cuts etcd off before the fence, and then resets the connections at each
message or restarts each server.

## What went wrong

- The model found a lost commit in the first design. A member restarts from an old disk, catches up without
  syncing, becomes the owner by the record, finds equal logs, and removes the other. A comparison of logs now
  counts only once the local log is synced.
- A move whose hand-over was lost never ended, because only the fast path reported the end of the cutover.
- An owner with a hung disk no longer read the record, so it did not learn of its replacement.
- Staging a large transaction appends records outside the fence, so the log's end is taken after the term
  has ended and not at the fence.

## Two faults of the first protocol, fixed before it was replaced

- A record had one candidate slot, which a move occupied. A standby that was lost during a move, even a queued
  one, was not replaced until the move ended. A second slot for that case would have been a special case
  everywhere, so the field became a list, which Protocol Buffers encodes in the same way. Repairs also got
  their own transfer slots, or they would have queued behind the same moves.
- After a partition, the destination's connection to the source could still be timing out while the source's
  own was new. The cutover went ahead, the new owner removed the source, and the source's last commit stayed
  unknown. A probe now makes a round trip on the reverse link, and the destination acknowledges the tail on
  the source's own feed.
