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
