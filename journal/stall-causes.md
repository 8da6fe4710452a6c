# What the worst transaction of a move waits for

## Problem

At [`cab679d`](figures-cab679d.md) the standard move stalled 16 ms at the median and 119 ms at p99. From about the 39th
move in a row, every move off the busy server stalled 35 ms or more. [One drain took 44 s](io-scheduler.md#separate-machines).

## Method

A preloaded library recorded, on one clock for the servers and the load generator: event loop iterations over 1.5 ms with
a backtrace, run-queue delays from `schedstat`, slow file operations, and each slow transaction's statements. The *cause* of a
move's stall is the kind of event that covers most of its worst transaction, if that is over a quarter.

| Cause, on an idle machine with 32 CPUs | Before: 45 moves | Their worst, ms | After the next two sections: 138 moves | Their worst, ms |
|---|---|---|---|---|
| An event loop computed or blocked | 25 | 161 | 4 | 17 |
| A WAL sync was slow | 7 | 28 | 45 | 44 |
| A server's loop waited for its CPU | 6 | 15 | 44 | 24 |
| The load generator waited for its CPU | 6 | 21 | 33 | 25 |
| None of these | 1 | 38 | 12 | 14 |

## Late moves: read-ahead

The suspect was the compaction of level 0. The time went to the *reads* of its files. A miss in the row cache also cached the 64
rows around it, with an iterator over every overlapping file. The moving account rewrites its hot rows between flushes, so each
file holds a version of each. This is the destination in a run with 5,000 transactions/s:

| Move | Point read, µs | Read-ahead, µs | Read-aheads in the warm-up | Left for the event loops | Stall, ms |
|---|---|---|---|---|---|
| 11 | 9 | 491 | 311 | 0 | 7 |
| 23 | 4 | 514 | 313 | 0 | 7 |
| 25 | 7 | 1,932 | 224 | 116 | 23 |
| 29 | 14 | 4,566 | 106 | 270 | 266 |
| 37 | 22 | 5,544 | 113 | 265 | 837 |

The warm-up ends after a tenth of the copy's duration, which explains the sudden onset. The cost jumps where a key has more than
eight versions: by RocksDB's default, its iterator then seeks in all files for each row. Files accumulate because a copy
that lives for five seconds never finishes a large compaction. The busy server was presumably spared because read-ahead stopped
once the row cache was three quarters full.

| Option | Verdict |
|---|---|
| A longer warm-up | It delays the switch, and any cold account would still pay. |
| Read ahead only with few files | With the fewest files it still cost 25 to 55 point reads, to save at most 63. |
| **Remove read-ahead** | Chosen. [It had never been timed alone](steady-state.md). |
| **Never seek past old versions** | Chosen too, for ordinary scans. Not timed. |

Without read-ahead, a cold standard server is no slower. Runs of 8 s, alternating on each of three machines with 8 CPUs:

| Per second | With read-ahead | Without |
|---|---|---|
| Transactions | 9,577; 8,745; 7,419; 8,480; 11,759; 9,860 | 10,515; 11,868; 7,580; 7,883; 11,205; 10,798 |
| Page loads | 5,963; 6,140; 3,132; 4,758; 6,047; 5,971 | 5,213; 6,237; 4,511; 5,197; 6,731; 6,169 |

## Event loops

- TLS handshakes took 3-5 ms each on loops with clients, up to three in a row. They were the commonest backtrace, and
  caused stalls of up to 46 ms. They now run on low-priority threads.
- The tail of a copy was sent from the replication link's loop. That waited for a connection's mutex, which a low-priority thread held
  while it grew a buffer to 8 MiB. The copy now runs on a bulk loop, and the buffer is bounded.

## Each mechanism alone

Runs differ more than most mechanisms gain. So a temporary build switched twelve of them at random before each of 138 moves, 0.5 s
apart, on three clusters. The table has the least-squares effects on the logarithms, in percent, with one standard error.

| Change | Moves | Stall | Until the switch | History | Decision |
|---|---|---|---|---|---|
| No I/O scheduler | 16 | +37 ± 9 | −12 ± 6 | −15 ± 6 | The scheduler stays. |
| `latency_allowance` of 0.3 ms | 41 | −11 ± 6 | +16 ± 4 | +22 ± 4 | A trade-off, left to the operator |
| `latency_allowance` of 2 ms | 33 | −1 ± 7 | +1 ± 4 | 0 ± 5 | 1 ms stays. |
| A pause after each discard | 74 | −4 ± 6 | −16 ± 4 | +4 ± 4 | **Added**, for discards that are slow or run beside other bulk work |
| Four streams instead of eight | 37 | −3 ± 6 | −6 ± 4 | −2 ± 4 | **Back to four** |
| No sending during the snapshot's flush | 32 | −14 ± 7 | +6 ± 4 | −2 ± 5 | **The overlap was reverted.** It is `experiments/snapshot_overlap.patch`. |
| No repeated reads on the destination | 38 | +7 ± 6 | +7 ± 4 | +8 ± 4 | They stay. The gain is weak here, where all files are in the page cache. |
| History through the page cache | 72 | −1 ± 6 | −3 ± 4 | +6 ± 4 | Direct I/O stays. |
| `SCHED_IDLE` for bulk threads | 75 | −5 ± 6 | +19 ± 4 | +17 ± 4 | Rejected |
| The copy on the link's loop | 19 | +9 ± 8 | 0 ± 5 | +3 ± 6 | The bulk loop stays. |
| An unbounded output buffer | 30 | −3 ± 7 | +8 ± 4 | +1 ± 5 | The bound stays. |
| An unpinned load generator | 72 | +4 ± 6 | −2 ± 4 | −1 ± 4 | Rejected |

`fallocate` before writing changed neither the rate nor the later discards' latency, in a test of the file operations alone.

## What remains

- **Discards.** The virtual disk has one queue, is mounted with `discard`, and serves all three servers. On some hosts it stops for
  7-15 ms at a discard. A removal was running in 14 of the 15 stalls over 19 ms that had slow syncs and were inspected.
- **CPUs.** A pinned thread waits 3-4 ms behind a kernel thread that is not preempted (`kdamond`), or for the hypervisor to wake an
  idle CPU. `perf sched` showed both. A transaction has five round trips in which to meet one, with or without a move.
- **The copy's rate.** Beside three writers that sync continuously, plain writes reach 1,200-1,500 MB/s instead of 1,800, and raise the
  median sync to 1-3 ms.

## Drains

Of eight drains on separate machines, one took 23 s and one was cut off after 28 s. In both, the log showed up to 7.9 s for a step that is a
small flush and one request. The causes form a chain:

1. The delay window took any round trip 20 ms above the lowest one for its own queue. Other traffic could hold it at 16 KiB for
   good. Those drains ran at about 10 MB/s.
2. Each stream could queue 4 MiB on its connection, so a request waited seconds behind other copies' data.
3. A copy that waited 10 s for its first answer counted as stalled, and was removed without a log line.
4. Its server was then avoided for 30 s, although no other could take the copy.

Steps 3 and 4 match the times in the log of the 44 s drain; a simulator test reproduces step 4. All four are fixed.
The drain that never ended had no destination with disk space. It still waits, but now prints that.

| A fifth of the standard drain, eight runs | Duration, s | Stall, ms |
|---|---|---|
| Before | 9.8; 10.1; 9.7; 10.9; 7.2; 9.9; 23.0; unfinished | 111; 594; 973; 2,213; 99; 155; 1,781 |
| After, 20 minutes later on the same machines | 10.8; 7.5; 6.2; 10.8; 6.3; 6.1; 6.2; 6.3 | 86; 72; 67; 69; 97; 89; 46; 63 |

## The link's queue

Between machines, each of a transaction's round trips crosses the queue that the copy keeps on the link. Its target was 20 ms, because
[jitter collapsed the window](io-scheduler.md#separate-machines) at lower ones. The window now follows the *lowest* delay of each 20 ms,
as CoDel does, which jitter rarely raises. Four moves of 345 MB for each figure, through tunnels with a round trip of 2-3 ms:

| Rule | Median stall, ms | Without a move, ms | Neighbours' p99, ms | MB/s |
|---|---|---|---|---|
| Each delay, 20 ms | 271; 496 | 36; 77 | 28; 72 | 136; 89 |
| Lowest delay, 3 ms | 164; 212 | 42; 42 | 30; 22 | 129; 122 |
| Lowest delay, 1 ms | Neither run ended in time. | | | |

The target is 5 ms, for a margin above the collapse. Two noisy pairs are weak evidence; the unit test's model of a link shows the shorter queue
exactly. Most of these stalls is time behind schedule: 32 connections barely keep the rate at this round trip.

## Copying from the standby

The standby is on every commit's path too, so it might gain nothing. `experiments/copy_source.py` tests that without building the protocol:
an idle account of 300 MB leaves either the busy account's owner or its standby. Twelve alternating copies of each, on separate machines:

| Sender | Busy account's median stall, ms | Worst, ms | Duration, s | Raw TCP from the sender, MB/s |
|---|---|---|---|---|
| Its owner | 24.7 | 31.8 | 3.5 | 123 |
| Its standby | 26.5 | 36.4 | 2.3 | 155 |

The stall is the same, and the standby had the faster link. The owner had no other load here. It keeps sending the tables.
