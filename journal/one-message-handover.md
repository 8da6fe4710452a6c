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

### Held statements

At first the source only redirected their gateways. For a gateway that is half a round trip from both members, the first
write then commits two round trips after the fence, and the client has its reply after two and a half. Forwarding as
proposed commits half a round trip earlier, but returns the reply through the source, so the client gains nothing.

The source now starts the session's stream at the destination, with the two messages that the gateway would send, and tells
the gateway that stream's key. The gateway continues the stream on its own connection, as it does after a change of path,
and gets the reply directly. Both the commit and the reply come half a round trip earlier. A gateway that does not
get the key, or whose route names another server, treats the outcome as unknown and looks it up.

The simulator's SQL sessions found two defects in the first version, in about one of 100 seeds with delays and resets:

- **A statement ran twice.** The gateway gave up a delayed request and ran it on the next owner. The account moved again, and
  the first owner then forwarded the request to the third. A request now goes only to the direct successor of its session's owner.
- A session that waited for its gateway to reach the destination did not serve its own stream, and was closed as a stale one.

A third was found by reading: a session that resumes with an unknown outcome must check its ownership after it has ended its
predecessor, which may have forwarded the request. With these fixes, 600 seeds pass.

The fault tests with real processes found a fourth, fixed in `9ab8b0e`. A forwarded session had no journal to replay, so its
transaction got error 1213 if packet loss outlasted the resume timeout.

## Measurements

One virtual machine of 8 cores held three servers, three etcd members and the clients. Old (`f402ca6`) and new
ran alternately, three times each. Each cell is the range of the runs' medians, in ms. The new build is
`4f2a05c`, which has unrelated changes too.

```sh
bench/run move --mover-workload autocommit --mover-megabytes 80 --scale 0.15 --cpus 2 --repeats 1 \
  --moves 16 --round-trip-ms 1     # at 30 ms: --moves 10 --connections 150
```

| Round trip | Protocol | Pause | Target | Fence to first write | Target | Stall | Without a move |
|---|---|---|---|---|---|---|---|
| 0 | Old | 3.3-4.5 | | 7.4-9.0 | | 12-15 | 4.6-7.0 |
| 0 | New | 0.8-1.1 | 1 | 4.3-4.7 | 3 | 8-16 | 5.1-9.0 |
| 1.2 | Old | 4.2-10.4 | | 14-31 | | 14-40 | 6-20 |
| 1.2 | New | 1.4-4.3 | 1.6 | 7.7-11.9 | 4.8 | 15-30 | 9-21 |
| 30.6 | Old | 64-66 | | 268-275 | | 281-293 | 53-56 |
| 30.6 | New | 16.4-17.4 | 16.3 | 50-53 | 48.9 | 102-118 | 51-66 |

The pause is at or slightly above its target, and the first write misses its target by a few ms. The account
gets a write only every 2.2 ms at this scale. At 1.2 ms the hypervisor withheld up to 1.5 CPUs; in an earlier,
quiet set the pause was 1.6-1.7 ms against 6.2-6.9. On one machine the stall did not change, as expected.

The old pause ended when the source learned of the switch. The new one ends when the destination serves: the
source subtracts half of the time that the hand-over and its answer spent in transit.

The hand-over alone did not bring the first write near its target, because read confirmations had come to lie
in front of it. At a round trip of 30 ms:

| Change | Effect | Seen in |
|---|---|---|
| Probes open the confirmation connections, and a confirmation does not wait for the Welcome | First read after serving: 105 -> under 32 ms | Simulator |
| Catalog cache misses are not confirmed, unless the entry is absent | First write: 145-203 -> 50-86 ms | Six moves each on a busy machine |
| A session's first resume at a new owner is not confirmed, also where it is local | First write with the gateway on the destination: 82-86 -> 49-51 ms | Two moves each |

With the standard move's transactions, the first write at 30 ms stays above five round trips when the client is
on the source: no transaction is near its commit, and each statement crosses the link.

`bench/fleet.py --servers 10 --accounts 100 --rate 500 --connections 200 --moves 8`, on the same machine:

| Protocol | etcd requests per move | Of them, writes | etcd's CPU | Moves per hour | Pause | Pause p99 | Stall p99 |
|---|---|---|---|---|---|---|---|
| Old | 11.2-11.8 | 3.0 | 52-55% | 110,000-142,000 | 3.0-4.9 | 14-19 | 36-59 |
| New | 8.3-8.6 | 3.8-3.9 | 45-47% | 114,000-128,000 | 1.0-1.4 | 6-8 | 40-49 |

A move to a third server now has one more write, the publication. Storing the hand-over together with the old
standby's return would save it. They stay apart because the first write shows that etcd accepts writes. A read
does not, and at etcd's quota commits would otherwise wait for a third copy that cannot be removed.

### With forwarded statements

The first comparison was repeated with `e4b1885` and 10 moves, twice each. The old protocol has one run at a round trip of 0.
The hypervisor withheld 0.7-1.6 CPUs in the old runs and 0.3-1.1 in the new ones, which favours the new.

| Round trip | Protocol | Pause | Fence to first write | Stall | Without a move |
|---|---|---|---|---|---|
| 0 | Old | 6.4 | 21 | 24 | 13 |
| 0 | New | 1.2 | 4.7-5.7 | 14-17 | 12-15 |
| 1.3-1.5 | Old | 6.6-13 | 20-37 | 26-40 | 14-21 |
| 1.3-1.4 | New | 1.8-1.9 | 6.2-6.4 | 16-19 | 11-16 |
| 30.7 | Old | 68 | 278-284 | 318-323 | 60-61 |
| 30.7 | New | 16.4-17.0 | 50 | 101-105 | 53-55 |

In two quieter runs at a round trip of 0, the new pause was 0.8 ms and the first write 3.8 ms. That includes the wait for a client's
next write, which comes every 2.2 ms.

### The steps of a cutover

A temporary build recorded the time of each step. The table has three runs' medians of 16 moves, in µs after the fence,
on the machine and with the load of [the published figures](../docs/fleet-performance.md#one-cutover).

| Step | Time |
|---|---|
| Sessions exported, and the source's log synced | 16-20 |
| Hand-over queued | 62-67 |
| Hand-over read by the destination | 224-338 |
| The destination's log synced | 428-510 |
| The destination serves | 722-982 |
| First session resumed | 863-1,110 |
| First record sent to the standby | 1,206-1,512 |
| First commit durable on both | 2,496-2,888 |

Most of the pause is threads waking each other. Two variants ran alternately with the product, three times each:

| Variant | Pause, ms | First write, ms |
|---|---|---|
| The product: the fence waits up to 10 ms for a moment when the source's log is synced | 0.81-1.06 | 2.5-2.9 |
| The fence does not wait | 0.95-1.13 | 2.4-2.9 |
| The destination stores the hand-over in etcd only after its first commit | 0.71-1.06 | 1.9-2.6 |

The ranges overlap. The wait was kept because the trace shows its effect directly: without it the source's sync takes
150-320 µs of the pause. The later store was not kept. It lengthens the time in which a restart voids the move, and its gain
probably comes from etcd sharing the servers' disk here.

## Checks

`tests/model` is the proposal's model rewritten for these rules. It checks for lost commits and stale reads.
Removing any of its 15 rules gives a violation.

| Servers | Writes | Moves | Publications | Other CASes | Disconnects | Restarts | Old disks | States |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 2 | 0 | 2 | 1 | 1 | 1 | 9,897,821 |
| 2 | 1 | 1 | 0 | 2 | 1 | 2 | 1 | 1,276,439 |
| 3 | 1 | 1 | 1 | 1 | 0 | 1 | 1 | 4,613,828 |
| 3 | 1 | 1 | 2 | 2 | 0 | 0 | 0 | 8,062,740 |

It has no epochs, empty disks or rebuilds, and does not check that service resumes without etcd. The simulator
covers those: `handover_test.cpp` cuts etcd off before the fence, and then resets the connections at each
message or restarts each server.

| Commit | Seeds | Failures |
|---|---|---|
| `c627cd6` | 10,000 | Four after a loss of etcd's data, in the rebuild and in a route |
| `1335bda` | 10,000 | One: a transient read error during a copy became damage to a change log |
| `4f2a05c` | 10,000 | Two after a loss of etcd's data, with an account that is created and dropped |
| `d34475c` | 10,200 | Two change log files that had not arrived after a move, and one transaction of 2.9 s without a fault |
| With forwarded statements and the new lock order | 10,000 | None |

None was a lost commit or a stale read. The slow transaction, of seed 80196, led to [a new order of lock queues](lock-queue-order.md).

`run_defects.py` removes rules from the product. With 150 seeds for each:

| Defect | Detected by |
|---|---|
| `unfence_after_handover`, `serve_alone_before_removal`, `serve_after_restart_without_new_epoch` | The history check: seeds 30, 48 and 1 |
| `fence_before_publication`, `fence_during_write`, `read_before_tail_is_applied` | An invariant of the product: seeds 2, 36 and 4 |
| `hand_over_before_sync`, `store_handover_unconditionally`, `take_over_before_attach`, `keep_shorter_log`, `exchange_no_records` | A scripted simulation |
| `commit_without_candidate`, `accept_handover_without_log`, `accept_voided_handover`, `trust_unsynced_catch_up`, `refuse_attach_during_write` | Only the state machine's own tests |

After statements were forwarded, these 16 defects and `repeat_forwarded_statement` ran again against the scripted tests alone.
Each made one fail.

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
