# Small writes beside heavy loads

## Problem

With [staging](staged-transactions.md), the stall p99 was still 52 to 220 ms beside five of seven loads, for unknown reasons.

## Method

A temporary build logged every wait of a request over 8 ms with its stack, every contended lock, and slow loop iterations and
WAL syncs. A real-time thread on each CPU logged when it could not run. `perf` recorded scheduler and block events. All of it ran
under `bench/run heavy-account` on virtual machines with 8 CPUs, which the three servers, etcd and the clients shared.

## Causes

| The small write waited for | Wait, ms | Change |
|---|---|---|
| A statement of 1 MB that inserted 16,000 skip list nodes while it held the commit order | Median 15, up to 70 | The keys are inserted beforehand, 64 at a time. The median stall beside an import fell from 28-32 to 15 ms. |
| A flush, at twice `account_flush_size`, beside an import of wide rows | 330-1,000, also in 0.1.0 | Large commits wait there, and small ones at three times the size. |
| A move's throttle | 36-90 | It set the limit from a window without a large commit, and compared rates in commits. It now falls by a quarter at most, compares bytes, and goes below 1 MiB/s only after 10 s. Before the last of these, queued writes once stalled for 331 ms. |
| A dump that ended after a move, and closed the deleted SST files on its event loop | 40-60 | Old engine generations are released on a bulk thread. |
| A worker at nice +10 that held the commit order or the memtable's lock, with 1 ms of CPU time in 41 | 35-90 | A thread of normal priority sequences and applies for it. A spin lock's waiter sleeps after 100 µs. |
| A replica's memtable switch, which got the write lock late and then copied a backlog on a loop | 90 | It keeps copying while it waits, on a blocking thread. |
| RocksDB's mutex, while an ingestion read a 60 MB block to choose a level | 30-80 | That ingestion and the next one go to level 0 without the check. Stalls over 50 ms fell from 9 of 50 moves to none. |
| The kernel's growth of the descriptor table | 12-29 | The table is sized at the start. |

Inserting the keys beforehand costs the import time. One process chose a variant at random for each of 300 statements:

| Variant | Median statement, ms | Its commit, ms |
|---|---|---|
| Keys inserted in the commit order | 42.1 | 24.1 |
| Beforehand | 44.2 | 33.7 |
| Also with prefetched hash slots, and ascending row locks appended without a search | 42.3 | 30.1 |
| The same, without the change of thread | 40.2 | 29.2 |

## Neighbours

Beside the 60 MB row and without moves, the neighbours' p99 was 12-16 ms instead of 2-3. The disk was not the cause: the p99 of the WAL's
requests was about 1 ms. But 25 to 40 times a second, a woken event loop waited about 5 ms behind another thread, and the samples in those
waits were in one `pread` of the whole row and its page faults. With at most 256 KiB for each call, 8 s had none of these waits instead of 184 and 319.

## What remains

[Performance](../docs/performance.md#large-transactions) has the final figures. Those of the mix, by machine:

| Moves | 18 | 22 | 25 | 32 | 18 | 38 | 47 |
|---|---|---|---|---|---|---|---|
| Stalls over 50 ms | 11 | 2 | 1 | 3 | 1 | 9 | 3 |
| Worst, ms | 95 | 53 | 60 | 82 | 86 | 72 | 61 |
| Steal | 0.9 | 0.1 | 0.1 | 0.3 | 0.0 | 0.4 | 0.1 |

- **The mix** kept two sampled machines 78 and 88% busy. Its traced stalls had no common cause: chains of loop iterations of 5-25 ms with little
  CPU time, and WAL syncs of 20-45 ms on all three servers, often while a real-time thread could not run either. It was not run on a larger machine.
- **Runs differ.** The previous full run, before the ingestion's fix, had worst stalls of 73 (import), 65 (update), 97 (60 MB row), 51 (DDL), 34 and 14 ms.
  Two machines were replaced before that, because their hosts were overloaded; one had a p99 of 29 ms without any heavy load.
- **Ingestion.** A read or write in the key range that a spilled transaction has just committed waits 60-240 ms, and once 478 ms on that
  overloaded machine. The benchmark's small writes use other tables.
- **Statements of 1 MB** were 3, 6 and 24% slower than in 0.1.0.
- **One stall of 43-54 ms** remains in most runs of the transaction of 800,000 inserts. The two traced runs did not have it.

## Wrong guesses

- **The 60 MB row's stalls come from its first read on the new owner.** No trace showed that.
- **The change of thread slows imports.** It costs about 1 ms of 70.
- **Separate virtual machines show the product better.** Their tunnel delayed commits by 50 to 150 ms during a copy, with idle
  disks and CPUs, and a move took 30 s.
- **New page cache pages are slow in a virtual machine.** Their writes had a p99 of 0.2 ms.
- **A limit of 1 MiB/s is harmless while only small writes run.** The next large transaction started at that limit.
- **The trace is harmless.** Its threads first shared one file, whose lock a preempted worker held.
