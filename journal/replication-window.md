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
- The cost in commit throughput was not measured.
