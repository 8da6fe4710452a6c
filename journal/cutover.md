# Cutover

## Problem

Writes stop from the fence until the destination serves. Done in the obvious order, that takes a
logged fence (one sync), the source's last commits (one sync), the destination's sync, the directory's
compare-and-swap (CAS), a notification, and new connections from each gateway.

## What was taken out of the pause

| Step | How |
|---|---|
| Logging the fence | Not needed: a restarted source raises the epoch, which voids the destination's CAS. |
| Draining open transactions | They travel in the fence message. |
| Both syncs | They overlap the CAS. The switch always names the source as the standby, also with one copy, so the destination need not be durable when it wins. A destination that dies just then is an ordinary failover. |
| A notification of its own | The new owner's first message to its standby is the notification, and the answer is its lease. |
| Handshakes and a cold account | The probes before the fence open the account and every connection. |

These were designed together, so there is no figure for each. What remains is one CAS and one and a half
round trips. In the simulator, with a round trip of 30 ms to every host, the source is fenced for 60 to
62 ms.

## Measurements

`bench/run move`, the standard move: 8 or 10 moves a run, about 705 MB each with the history. Three
servers of 8 cores, etcd and the clients share one 32-core virtual machine and **one virtual disk**.
Figures are medians over a run's moves, in ms, except for the neighbours' p99. The stall is the longest
transaction from the start of the command to 100 ms after its end.

| Commit | Copies | Pause | Of it, CAS | Stall (worst) | Stall without a move | Duration | Neighbours' p99, in and between moves |
|---|---|---|---|---|---|---|---|
| bed7019 | 2 | 5.1 | 3.4 | 34 (59) | 21 | 1,178 | 15.7, 13.1 |
| bed7019, unpaced | 2 | 4.4 | 2.8 | 33 (41) | 19 | 1,109 | 13.6, 11.9 |
| bed7019 | 1 | 3.9 | 2.3 | 22 (39) | 15 | 891 | 9.7, 11.1 |
| 4303725 | 2 | 4.4 | 3.0 | 24 (37) | 17 | 999 | 9.5, 10.6 |
| 4303725 | 1 | 3.7 | 2.6 | 28 (49) | 16 | 995 | 9.4, 12.2 |
| 4303725, no file is ever removed | 2 | 4.4 | 2.9 | 33 (50) | 14 | 1,858 | 11.2, 6.3 |
| f9596d4 | 2 | 4.1 | 2.4 | 45 (79) | 17 | 1,538 | 19.1, 9.1 |

The last run waited 31 CPU-seconds for its host and the others at most 8, so it cannot be compared with
them. The duration meets its target of 2 s. **The stall misses its 20 ms**, and the first write after a
fence comes later than the pause above, by the hand-over of a session and one commit. Pacing by WAL
latency showed no gain on this disk.

We expected the cutover to be the stall. A timeline aligned on the end of each move (4303725, two
copies) shows that it is the smallest of three causes:

| Period | The mover's longest transaction, ms |
|---|---|
| Each 100 ms of the copy | 14–18 |
| The cutover | 13 |
| The 100 ms in which the source's files are unlinked | 16 |
| Each later 100 ms | 6–9 |

Files are therefore removed in steps of 8 MiB, with a sync and a pause between them. The run that
removed nothing gives the most that this can gain; the gain itself has not been measured on a quiet
host. Neither has that of syncing a transfer's small files in batches: on a saturated host, a small
drain took 4.0 and 3.6 s before and 4.9 and 4.0 s after. It stays because it saves a round trip for each
file. With it, `bench/run drain` emptied a standard server in 8.2 s, with a longest stall of 71 ms.

Later traces showed that the copy delayed clients mostly by CPU time, not through the disk, and that
pacing was replaced: see [the stall of a move](move-stall.md).

## From the fence to the first write

At `5466626` this took 7.5 ms against a target of 5, and 24.7 ms with 1,000 connections and 600 open
transactions. A temporary build recorded timestamps in memory at about 40 points in all servers. Each
column is the median of one run of 8 or 12 moves of `bench/run move --mover-megabytes 80`, in ms since the
fence. The host took 0.7 to 10 CPU-seconds from each run, and other changes landed between the runs, so
compare the intervals that a change affects, not the totals.

| Event | Standard: before | After | After, later | 600 open: before | After | After, later |
|---|---|---|---|---|---|---|
| Transactions exported | 0.04 | 0.05 | 0.05 | 2.9 | 0.29 | 0.22 |
| Fence received | 0.25 | 0.28 | 0.21 | 5.2 | 0.59 | 0.53 |
| Directory written | 2.3 | 2.7 | 2.2 | 8.0 | 3.1 | 3.1 |
| Lease received | 3.3 | 3.6 | 3.4 | 9.8 | 4.7 | 4.4 |
| Serving | 3.7 | 4.3 | 3.6 | 15.1 | 5.5 | 5.3 |
| First `COMMIT` arrives | 5.2 | 4.9 | 4.4 | 15.4 | 5.6 | 5.5 |
| First write visible | 7.5 | 6.8 | 6.7 | 24.7 | 9.8 | 9.9 |
| The client's stall (without a move) | 19 (9) | 21 (11) | 17 (10) | 30 (12) | 36 (18) | 17 (12) |

| Change | The interval that it affects, before and after |
|---|---|
| Open transactions go ahead with the probes, and the destination imports them then | With 600 open, of 1 KB each: export 2.9 to 0.25 ms, transfer 2.3 to 0.3, import 4.7 to 0.6 |
| The held statement travels with the resume request | From serving to the first statement of a forwarded session: 0.2 to 0.1 ms. It saves a round trip on any link. |
| Idle sessions are woken 100 ms later | The source's route change with 1,000 sessions: 0.37 ms to 0.13–0.17 |
| The destination loads the catalogs and blocks of recent commits | The first eight `INSERT`s: 0.23 to 0.03 ms each. The first eight `UPDATE`s: 0.38 to 0.12, 0.38 and 0.17 in three runs, so unclear. |
| The change of standby waits 20 ms | The first eight commits: 1.8 to 1.6, 1.9 and 2.0 ms, so **no gain shown**. With 600 open, 5.9 to 3.3 and 2.9, but their backlog is also smaller. |
| The switch is logged after serving begins | From import to serving: 0.05 ms to 0.01 |

In those three runs the warm-up mostly ended at its time limit, first 20 ms and then 60, because each
new index key loaded a page. Without those pages (`c7686ab`) it took 17 to 60 ms, and longer with each
of 28 moves. That run's medians were 3.5 ms until serving, 6.4 ms until the first write, and a stall of
12.5 ms (8.9 without a move). From the 19th move on, each move to the same server had transactions of 26
to 36 ms, spent in `UPDATE`s on the destination; see [the stall of a move](move-stall.md).

On an idle machine, `9fda1d2` measured 6.05 ms over 30 standard moves, and 8.1 ms over 15 with 600 open
transactions.

**The target of 5 ms is missed**; 2 of the 32 standard moves of those three runs met it. The floor of
this protocol on this machine is about 4.9 ms: 0.3 to deliver the fence, 2.0 for etcd's write, 1.2 for
the attach and its thread wake-ups, 0.2 for a statement, and 1.2 for an ordinary commit on two servers.
Above that are the rest of the first transaction's statements, and first commits that take 1.9 ms. In
the burst after a switch, the replication link's fiber waits for up to 3 ms behind the clients on its
event loop.

| Not built | Why |
|---|---|
| Sending the fence first and the transactions during the directory write | The destination would have to wait for a second message, which adds to the stall when the source pauses. Sending ahead hides more. |
| Importing write sets only when their session resumes | It would leave the export and the transfer, 5.2 of the 9.9 ms. |
| A lease inside the fence message, to serve before the attach | The held statements arrive only after the source has learned of the switch, so it would gain about 0.5 ms, and it changes the lease rule. |
| Loading SQL's catalog cache and plans ahead | With warm blocks a session's three catalog lookups take 0.1 ms, and no plan was bound in the six traces that we read. |

## Faults at each step

`tests/simulator/tests/cutover_test.cpp` injects a fault at each message and each directory write of
either side in turn, 284 runs in all. The longest stalls, in virtual milliseconds:

| Copies | Side | Power loss | Pause | Partition |
|---|---|---|---|---|
| 1 | Destination | 1,038 | 1,024 | 1,250 |
| 1 | Source, once the switch can succeed | 607 | 605 | 1,001 |
| 2 | Destination | 1,016 | 1,025 | 1,151 |
| 2 | Source | 928 | 951 | 1,177 |

The random simulation found one error without any fault. A source that learned of the switch from a
conflicting cancel gave up its role before its last commits had completed, and reported them as
unknown. It now lets them finish.

## Not built

- **A cutover without the CAS in the pause.** If the destination is first published as the standby, the
  two copies could swap roles under a lease and write the record afterwards. That saves about 2.5 ms,
  but gives up the rule that only a CAS grants ownership, while the copy costs far more.
- **A limit on simultaneous fences.** A drain switched all accounts to their standbys at once, and their
  directory writes queued, with pauses of up to 67 ms. It now [spaces them](move-stall.md#drain) instead.
