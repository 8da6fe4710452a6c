# A window for each replication link

## Problem

Nothing bounded the bytes that an owner had sequenced and not yet sent, and a feed failed if the owner's whole log was not
acknowledged within 1 s. So 24 connections that updated rows of 500 kB on a link of 100 Mbit/s removed the standby and each
witness, and 50 moves on a link that was 80% full removed all 50 standbys.

## Invariant

Excess load delays its source before it is sequenced. It changes no role while the peer makes progress. A dead peer is still
found by heartbeats, and one that acknowledges nothing by the feed timeout. The window only delays commits, so no acknowledgement
or stored state depends on it, and no message or format has changed.

## Design

| Part | Choice | Reason |
|---|---|---|
| Size (`LinkMeter`) | Each acknowledgement gives the bytes that fit in 100 ms plus the unloaded latency. A fast one can only raise the window, to at most four times the bytes in flight. A slow one can only lower it. | A window of "the bytes acknowledged in the last 100 ms" would shrink on an idle link, and one large commit would then delay its neighbours. |
| Accounting (`LinkWindow`) | A commit holds a reservation from its admission until it is sequenced. Its feed counts it from there. | A reservation until the commit's end would let one hung standby block the other links. One that expires by time would let failing commits block a link. |
| Fairness | Self-clocked fair queueing, with two flows for each account | A small write does not wait behind its account's import. |
| Uncontended path | A commit under 8 KiB reads one server-wide counter. The link's own task records each message and acknowledgement. | |
| Timeout | Restarts for each 128 KiB that the link acknowledges ahead of the feed. A timeout also fails the feeds whose commits wait behind it. | A restart at any acknowledgement would keep a standby that is seconds behind. Waiting accounts would otherwise time out one window after another. |
| Candidates | Counted, but their feed waits and not their commits | A hung destination must not stall the source. |

## What was tried

All runs have 50 accounts that move at once, on a shared machine with a load average near 60 on 32 CPUs. They show outcomes, not speed.
The link is an HTB class with a queue of 10 ms.

| Version | Offered load, link | Result |
|---|---|---|
| Before | 80%, 100 Mbit/s | 50 standbys lost, 50 accounts commit alone |
| Window, and snapshot files at a quarter of the link's rate | The same, six runs | 0 to 7 standbys lost, none alone. Catch-up records kept the link full, and feeds with little traffic and hand-overs timed out, presumably in TCP's retransmissions. |
| Catch-up records yield too, from 1/16 with a doubling each second | The same, three runs | None lost; longest commit 0.5 s. No move ended within the 40 s of load. |
| The same | 300%, 100 Mbit/s | One hand-over timed out, which cost its standby |
| Also no switch while commits wait (chosen) | 300%, 100 Mbit/s | None lost; 11.7 MB/s of commits; all moves complete 15 s after the load; longest pause 2 ms |
| The same | 80%, 100 Mbit/s, accounts of 10 kB | None lost; all moves complete under load; longest pause 52 ms |
| The same | 150%, 1 Gbit/s | None lost; all moves complete 6 s after the load; longest pause 1 ms |

A longer hand-over timeout was rejected, since the timers already add up to 1.82 s of P3's 2 s.

## Costs and limits

- A standby that stops acknowledging is removed after 1.75 s instead of 1 s if a commit of 512 KiB is in flight, or if commits wait for another link.
- Moves are slower while any link of their source is full, also if only one slow peer causes that.
- After half of `moves.stall_timeout` a move switches on a full link, where its hand-over can still time out.
- A server knows only of its own waiting commits. If other senders fill a peer's link, a connection that loses three
  retransmissions in a row still exceeds the feed timeout.

## Background feeds and short queues

`bench/busy_neighbour.py` moves 30 accounts over a link of 100 Mbit/s that a neighbour fills. Its queue holds 150 kB. Other work shared the machine, at a load average of 25 to 50.

| Version | Runs | Runs that removed standbys | Longest small commit, s | Moves |
|---|---|---|---|---|
| One flight at a time for all candidates | 3 | 2 | Up to 2.2 | 14 failed in one run |
| Candidates share half of a full window | 4 | 2 | 1.0, 1.7, 2.0, 2.1 | Complete in one run; none within 45 to 80 s in the others |
| The same, with a queue of 1,000 frames | 1 | 0 | 0.43 | 23 within 45 s |
| Also packets of 1 ms (chosen) | 8 | 0 | 0.34 to 0.50 | All within 48 s in six runs. Two were stopped after 45 s, with 29 and 0. |

The moves first [yield](../docs/moves.md#sharing-the-network) for 30 s. The deep queue showed that the remaining failures came from dropped packets. Linux sizes its offload packets
by the pacing rate, but adds up to 64 KiB on a path with a short round trip, and lets a socket queue about three. One connection thus held the whole queue.
A socket whose only packet is dropped locally retries after 200 ms. `MSG_EOR` after each millisecond's bytes keeps the packets small. Splitting every write at 16 KiB
was no better, and would cost system calls on fast links. The number of drops is no usable test: two busy connections still had 80 to 320 in 6 s, against 340 to 560.

## Overload on real processes

`bench/full_link.py` offers updates of large rows from 204 connections to 51 accounts. After 2 s it starts 50 moves, and kills the server of one account's third copy.
Each server has a link of its own, with a queue of 10 ms and at least 150 kB. The load then lasts 20 s, or 10 s at 1 Gbit/s. Other work shared the machine, at a load average of 35 to 55.

| Link, Mbit/s | Offered | Goodput | Moves complete under load | The others complete after | Longest pause | Longest commit |
|---|---|---|---|---|---|---|
| 100 | 50% | 50% | 7 | 27 s | 4 ms | 0.3 s |
| 100 | 80% | 63% | 0 | 44 s | 9 ms | 4.9 s |
| 100 | 100% | 72% | 0 | 50 s | 3 ms | 6.2 s |
| 100 | 150% | 72% | 0 | 50 s | 6 ms | 6.8 s |
| 100 | 300% | 74% | 0 | 47 s | 4 ms | 6.1 s |
| 1,000 | 50% | 50% | 23 | 6 s | 5 ms | 0.1 s |
| 1,000 | 80% | 75% | 7 | 11 s | 2 ms | 3.3 s |
| 1,000 | 100% | 78% | 0 | 14 s | 2 ms | 2.5 s |
| 1,000 | 150% | 84% | 0 | 13 s | 2 ms | 2.5 s |
| 1,000 | 300% | 84% | 1 | 14 s | 33 ms | 3.4 s |

Each row is one run. None changed a role, committed alone, lost a commit or gave a client an error, and all moves and the rebuild completed.
On `f7d6e633`, after the later changes to backpressure and the throttle, the same held at 50% and 300% of both links, and with the owner killed at 150% of 100 Mbit/s. The longest pause was 24 ms.

| Build, and the owner's fate at the peak | Link, offered | Role changes | Of those, to commits alone | Result |
|---|---|---|---|---|
| Now, killed | 100, 150%; 100, 300%; 1,000, 300% | 0 | 0 | No loss, no error, no operator. The longest commit took 8.3, 11.4 and 4.5 s. |
| `c7f2cd31` | 100, 150% | 454 | 177 | 11 moves complete within 30 s |
| `c7f2cd31`, killed | 100, 150% | 480 | 197 | Accounts do not serve |
| `c7f2cd31`, killed | 1,000, 300% | 139 | 37 | Accounts do not serve |

The goodput misses T15's 90%. It counts only the two row images of each commit. Headers take 4% of the link, and the rest goes to the rebuild, which does not yield, and to the moves.
The longest commit under overload is mostly the clients' own backlog: 204 commits take 3.3 s at 100 Mbit/s and 1.6 s at 1 Gbit/s. Moving accounts can also be throttled.

Two earlier runs at 80% had results that did not recur. At 100 Mbit/s, two servers found the standby 23 ms slower 22 s after the load, and removed it from all 51 accounts, which
had no clients by then; [that no longer happens](slow-standbys.md#short-slowdowns-and-pauses), but the delay was not traced. At 1 Gbit/s, with one flight for all candidates, the goodput was 20% and a commit took 12 s.

## The simulator's check

A seed without faults must change no role. Each row puts old behaviour back, and runs `tenantdb-simulator --scenario faults=none --count 1500`, which stops after ten failures.

| Put back | Seeds that changed a role | The first |
|---|---|---|
| No window, and a timeout that ignores the link's progress, as in 0.4.0 | 12 of 22 | 40 |
| Only that timeout | 10 of 45 | 40 |
| Only no window | 1 of 87 | 557 |
| Links wait for the replica's checkpoint | 1 of 87 | 115 |
| Nothing | 0 of 87 | |

Three seeds of `f9e8a499` were traced there, with a log line for each wait of a link for a checkpoint.

| Seed | Verdict |
|---|---|
| 10096, 11534 | [The lagging checkpoint](bugs/lagging_checkpoint_removes_standby.md). The link waited for 1.95 s and 1.19 s when the standby was removed. |
| 8014 | No role changed. Two bursts of 2,437 commits and two moves met transactions on hot rows, with 74 deadlocks, and about 100 statements left the lock queues over 0.9 s. The link waited three times for 0.2 s. Half the load, no moves and three other timings all pass. |

A sweep of the seeds without faults up to 7,038, shortly after `e0408abe`, had three failures. In seed 5692 a hand-over took 440 ms on links of 2 MB/s that were full in both
directions, so the source took the account back. Its destination was a standby, and such a move does not yield to commits. Seeds 1843 and 6919 stalled for 2.01 and 2.25 s at the end of a move.
The first is [fixed](bugs/full_link_makes_source_take_account_back.md), and the others are [stalls on hot rows](bugs/simulated_hot_rows_stall_beside_moves.md).
