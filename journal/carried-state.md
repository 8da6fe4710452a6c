# Carrying large transactions and old snapshots

## Problem

Only idle transactions of up to 256 KiB were sent ahead of the fence, each one whole after every change.
Larger ones travelled inside the fence. Spilled ones delayed the move by a minute and were then rolled
back. The first read of an old snapshot replayed the history itself, and could not be killed.

## Write sets and locks

| Option | Verdict |
|---|---|
| Let the gateway replay the transaction, as after a failover | It takes as long as the first run, is limited to 4 MiB of text, and loses temporary tables. |
| Write uncommitted changes to the log, like staged fragments | Every large transaction would pay for a move that rarely comes, and locks need another path. Not built. |
| Leave large transactions on the source | It needs remote locks and a commit across two servers. Not built. |
| Replicate each transaction incrementally, in passes, like the pre-copy of a virtual machine | Chosen. |

The updates form one byte stream, which probes carry in pieces of 256 KiB, so a 60 MB row needs no
special case. A write set is a history ordered by marks, and the lowest mark since the last capture
describes all rollbacks. Runs travel as file bytes with their index and filter, so nothing parses them.
Locks only grow, apart from rare releases that restart their export.

Each statement publishes an immutable view when it ends, and the export reads only that. So a transaction
that is never idle can be sent too, and a write no longer enters the fence's gate, where a spill could
outlast the fence's 20 ms.

The cost: a destination that loses its state between the last probe and the hand-over now loses all
carried transactions, not only the unchanged ones. Gateways then replay them.

## Snapshots

| Option | Verdict |
|---|---|
| Read from the former owner | A round trip for each lookup, and a drain must wait for the reader. Not built. |
| Reconstruct only the table that is read | A dump would scan the history once for each table. Not built. |
| Reconstruct in the background before the cutover, once for all snapshots | Chosen. |

The 56 to 83 s below were mostly lookups in the spilled before images. Each one switched threads twice
and decoded a block of 32 KiB. Blocks are now 4 KiB for short keys, and are read from the page cache with
`RWF_NOWAIT`. Inserting 100,000 rows after deleting them in the same transaction went from 2.0-2.4 s to
0.8-0.9 s, which is the time without the deletion.

## Measurements

`bench/open_transactions.py`: three servers and a gateway on one virtual machine with 8 shared EPYC cores.
Each of three machines ran both builds once. The old one is of about `7e9826c` and the new one of about
`208adc2`, so other changes lie between them. Times are in milliseconds.

| Case | Move, old | Move, new | Longest small write, old | New | Next read, old | New |
|---|---|---|---|---|---|---|
| 900 small transactions | 625-668 | 584-701 | 16-21 | 16-40 | 2-6 | 10-13 |
| 1.6 million row locks | 1,132-1,570 | 1,941-2,510 | 545-582 | 16-17 | 1,512-2,298 | 5-20 |
| Update of 500,000 rows | 62,000 | 1,125-1,567 | 19-52 | 9-25 | 895-1,882, a replay | 13-15 |
| 60 MB row | 62,000 | 768-1,248 | 55-68 | 54-61 | 611-764, a replay | 119-134 |
| Temporary table | 62,000 | 983-1,237 | 18-26 | 13-19 | Error 1213 | 122-141, a scan |
| Snapshot, a million changes old | 899-999 | 2,751-4,084 | 16-19 | 15-22 | 56,000-83,000 | 1-3 |

`write_pause_ms` was 0.3 to 1.9 with the new build. It includes the import: with the old one and the row
locks it was 682 to 857. A second round at `f6cc8ed` gave longest writes of 12 to 28 ms on two machines,
and 24 to 56 ms on the third, where every case was slower.

## Wrong guesses

- **Half the transfer's rate for large writers.** A write is sent in its memtable and again in its run, so
  the backlog stayed level. The first move of a growing 63 MB transaction took 3.3-5.1 s, and 1.1-1.5 s
  at a quarter.
- **A pass that is no shorter than the last ends the transfer.** Each spill causes such a pass. One move
  needed four fences, and the last took 114 ms.
- **2 MiB of changes in the fence.** That admits one statement of a dump. The longest pause in each of six
  runs of 40 s was 7-30 ms (median 21), and 3-23 ms (median 5) with 512 KiB.
- **Exponential backoff after any lifted fence.** A transfer tends to end just when its transaction commits,
  and moves took up to 18 s. The backoff is now at most 100 times the fence's pause; the longest move took
  8.5 s. The longest pauses of those six runs were 6-31 ms (median 10), since each attempt that finds too
  many changes doubles the limit.
- **3 s are enough for a reconstruction.** A million changes left the reader waiting for 1.2 s on a busy
  machine. The limit is 10 s.
- **The 55 ms beside the 60 MB row come from the move.** The next read checksummed the row on an event loop.
  On a worker thread, the longest write took 15-36 ms.

## Remaining limits

One probe is in flight at a time, so transactions travel at 50 to 110 MB/s on one machine, and at 256 KiB
per round trip between distant ones. The profile is thread switches and copies. A window would shorten
such moves, but queue ahead of other accounts' commits on the same link; it was not tried.

A snapshot does not hold back retention. If a size limit has removed its history, a move aborts it.

Three planted defects each failed a unit test: an unreported lock upgrade, an unreported compaction, and
a before image that hid an older snapshot's.
