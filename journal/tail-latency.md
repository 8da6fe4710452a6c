# Tails of ordinary commits, and of a move's aftermath

## Problem

At `a973d56` the pause of a move was 3 ms, yet 71 of 200 moves stalled a client for over 20 ms. Windows
without a move reached 32 ms. [The earlier work](move-stall.md) had moved the copy off the event loops.

## Method

bpftrace logged each run queue wait of an event loop over 1.5 ms, the thread that held its CPU, and each
loop iteration, WAL write and block request over about 2 ms. We matched those with the peaks of the
load generator's timeline. Options were switched between pairs of moves within one run, so that they
shared the dataset and the host's load. "Bins" are the moving account's longest transaction per 5 ms.

**The host took up to three cores' worth of time from this machine in most runs** (`steal` in
`/proc/stat`), and stalls follow that figure. The runs below therefore locate causes. The gains are in
[the comparison with the baseline](baseline.md), measured on a quieter machine.

## Causes

| Cause | Evidence | Action |
|---|---|---|
| The kernel queued two loops on one CPU while others were idle | In quiet periods, most waits over 1.5 ms were a loop behind a loop, for 2–8 ms | Each loop is pinned (`dba4d1b`) |
| A computing thread keeps its CPU until the next tick, whatever its time slice | With pins, waits of 4.0 ms that began at multiples of 4 ms, up to five in one transaction | Flushes, compactions and copies yield every 300 µs (`dba4d1b`, `cf9b976`) |
| jemalloc returned pages that the next memtables needed | 16,198 calls of `madvise` for 2.5 GB in 25 s, each interrupting all loops; its thread ran for 30 ms at a time | `HeapTrimmer` returns pages that stay unused for 20 s (`cb665be`) |
| The benchmark started Python and the CLI on its clients' CPUs | 279 of about 2,100 long waits | The command has its own CPU. This changes the measurement and not the product. |
| Level 0 grew with every move | Below | A snapshot waits for a compaction backlog (`a7c96a0`) |
| The virtual disk stops for 5–28 ms, for all servers at once | Often while it discards, or flushes a copy's data | None |
| A memtable rehashed its whole index inside the sequencer | Read in the code | [Incremental](steady-state.md) |

## Options

Bins in ms, without those near a burst of steal. One traced run of 35 moves, 12 or 11 for each row:

| Option | Bins in moves: p50, p90, p99 | Stalls |
|---|---|---|
| Before | 6.6, 15.0, 30.3 | 9–66, median 24 |
| Pinned loops | 6.9, 11.3, 18.0 | 11–33, median 17 |
| Also `SCHED_IDLE` for bulk threads | 4.7, 8.2, 16.8 | 11–46, median 16 |

`SCHED_IDLE` was dropped although it is better here: the copy fell from 623 to 514 MB/s, and on a
saturated server a drain would get 0.3% of a CPU. Yielding replaced it. Its own gain was not isolated,
because every later local run had steal in most of its bins.

| Also tried | Result |
|---|---|
| Polling for 200 µs before a loop sleeps | Bins between moves fell from 2.9 to 2.2 ms at the median. Stalls did not fall, and CPU use doubled, from 9 to 18 cores. Dropped. |
| jemalloc's thread at nice +5 | Still 228 long waits in 24 moves. Replaced by the trimmer, which caused 74 in 29. |
| No jemalloc thread at all | A pool thread that ends then purges its whole arena. The thread stays, idle. |
| RocksDB's write buffer at 64 KiB, to yield at each write | 2–3 ms of compaction between writes. Replaced by a compaction filter that yields. |
| Chunks of 512 KiB; no pacer; both; no pacer and 8 streams | 769, 669, 692 and 799 MB/s against 702, with bins at p90 of 11.6, 7.4, 13.7 and 9.8 ms against 6.9. Eight moves each. Dropped. |

Pins cost flexibility: a loop cannot leave a CPU that another process occupies. `pin_threads = false`
turns them off, and they are off when there are fewer loops than CPUs.

## Level 0

From about the 20th move of some runs, every second move stalled for 30–94 ms, in the 200 ms after its
switch. We first suspected the new hand-over of sessions, and the trimmer. A repeat with a profiler did
not show it at all.

Each snapshot flushes, which adds a file to level 0. The destination starts a compaction, but only one
that ends before the next snapshot counts, and the hot table grows by 3,000 rows a second. Once the
compaction takes longer than the gap between moves, none ever counts. A cold cache then pays for every
file. With a gap of 0.5 s:

| Move | 1–12 | 21 | 25 | 29 | 31 | 33 | 35 | 37, after a wait of about 2 s | 39 |
|---|---|---|---|---|---|---|---|---|---|
| Files in level 0 | 1–5 | 14 | 18 | 22 | 24 | 26 | 28 | 2 | 4 |
| Stall, ms | 10–38 | 24 | 23 | 31 | 46 | 35 | 44 | 15 | 9 |

A snapshot now waits while level 0 has six files or more. That lengthens about one in four of such
back-to-back moves, by up to a second in 45 moves, and a single move only after heavy writes. The first version
asked the read-only instance that serves a new copy's reads, which reports no backlog. We do not know why
only the moves in one direction suffered.

## Verification during the copy

The destination verified all files after the last had arrived: SST files on one thread, and for a large
account from disk. It now verifies each file on arrival, from the page cache (`1a3b80d`). One stream
therefore sends a whole file. The step after the transfer fell from 106 ms to 13–55 ms for 0.7–0.9 GB, and
takes 93 ms for 6.3 GB.

## Large accounts

`bench/run move --copies 1 --repeats 1` at full load, with `--mover-megabytes` 3000 and 14000. No client
saw an error, and `verify` passed. During the second run the host took 0.6 cores, and the soak ran on
the CPUs of the idle third server.

| Size | Commit | Duration | Share of the disk's write rate | Stall, ms | Peak memory: source, destination, MiB |
|---|---|---|---|---|---|
| 6.3 GB, two moves | `b12be6b` | 6.7 and 10.6 s | 61% and 39% of 1,543 MB/s | 16 and 23 | 1,838; 279 |
| 29.5 GB | `27f7e09` | 102 s | 35% of 823 MB/s | **224** | 2,053; 522 |

The large move is **worse than [the earlier one](move-stall.md#large-accounts)**, which had 30% of the load.

- The account had just been imported, and its snapshot waited the full 30 s for a compaction backlog that
  did not clear. That wait is new, and here it was only a cost. The transfer took 69 s, or 52% of the
  disk's rate. Source and destination share that disk with both WALs.
- During the copy, the longest transaction in each 2 s took 9 to 44 ms. The 224 ms came with the switch,
  and 326 ms a moment later. We suspect cold reads through the same backlog, but have not profiled it.
- Memory grew by 215 and 243 MiB for 4.7 times the size. The longer run also commits more.

Next: find the backlog's size after an import, skip a wait that cannot succeed, and warm the destination
for longer than 60 ms when the account is large.

## Drain

Two of three drains of `40a5364` on the quiet machine stalled a client for 270 and 335 ms. We suspected
the warm-ups of 250 simultaneous switches. One local run did not show the stall (9.0 s, 34 ms), and
allowing one warm-up at a time did not help (9.5 s, 51 ms), so that change was dropped. The cause is open.

## Not tried

- Pausing file removal while a copy runs. Discards coincide with many of the disk's stops, but we have
  not shown that they cause them.
- A thread of its own, or a priority, for the replication link's fibers.
