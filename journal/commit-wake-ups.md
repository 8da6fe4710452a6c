# Wake-ups of a commit, and its tail at 80,000/s

## Problem

At `24c602a`, the commit p99 at 80,000/s was 68 ms, and the code suggested 16 to 26 thread wake-ups for a
transaction. The aims were 5 ms and half of the wake-ups. **Neither was reached.**

## Counts

By the code, an autocommit write with a standby wakes a thread up to 15 times if every thread sleeps:

| Server | Wake-ups | System calls |
|---|---|---|
| Owner | The client's loop twice, the link's loop twice, the WAL thread three times (append, write, sync) | `recv` and `send` twice each, `pwrite`, `fdatasync`, two `futex`, two eventfd writes, an `epoll_pwait2` for each loop iteration |
| Standby | The link's loop twice, the WAL thread three times, and three for replay: spawn, timer, report | `recv`, two `send`, `pwrite`, `fdatasync`, two `futex`, three eventfd writes, the same `epoll_pwait2` |

`bench/run` now reports voluntary context switches for each operation. Under load, batching has already
removed most of them: the owner has 1.3 to 1.7 at 20,000/s and 0.2 to 0.3 at 80,000/s, and the standby 0.7
to 1.1 and about 0.2. Our guess that wake-ups cause the tail at 80,000/s was wrong: the loops hardly sleep.

## Options

| Name | Change |
|---|---|
| replay | A standby waits for a batch on the link's loop, with deadlines on a 5 ms grid |
| link | At least 100 µs between a link's small batches (`28b133f`) |
| poll | No `epoll_pwait2` between fibers that wake each other within 50 µs |
| purge | jemalloc's decay time as long as possible, so that only `HeapTrimmer` returns pages |
| priority | Checkpoint flushes run on the bulk threads |
| spread | Flushes are spread over 90% of the checkpoint interval instead of 50% |
| nice | Bulk threads at nice +10 instead of +5 |

**Added one at a time**, on three 8-CPU virtual machines with 3 CPUs for each server, at 18,750 commits/s.
Each cell has the p99 in ms of one or two runs of 15 s. Machine A lost 0.3 to 1.0 CPUs to its hypervisor,
B up to 0.3 and C up to 0.2. On C, the rows with the lowest figures also had the least steal time.

| Added | A | B | C |
|---|---|---|---|
| Nothing | 128, 151 | 726, 192 | 17, 20 |
| replay, link, poll | 912, 51 | 423, 659 | 9, 73 |
| purge | 450, 924 | 291, 588 | 15, 25 |
| priority | 78 | 441 | 4.9, 8.2 |
| spread | 54 | 26 | 4.0 |
| nice | 73 | 25 | 3.0 |

At 7,500/s on B, in single runs, *replay* took the standby from 1.89 to 1.58 wake-ups and from 128 to 118 µs
for each commit. *link* took it to 1.46 and 119 µs, and the median commit from 1.21 to 1.47 ms.

**In groups**, on 8 CPUs for each server with two copies: three alternating rounds of 7 s. The hypervisor
took 1 to 3 of 32 CPUs in the first round, and up to 0.7 in the others.

| Build | p99 at 80,000/s, ms | Saturation, thousand/s | Standby µs for each commit at 80,000/s |
|---|---|---|---|
| `24c602a` | 614, 112, 11.5 | 95, 103, 121 | |
| With receipts, metering and read confirmation | 902, 432, 77 | 73, 101, 101 | 29.4, 31.1, 31.6 |
| Also purge, priority, spread | 896, 375, 37 | 78, 98, 105 | 28.8, 30.0, 32.7 |
| Also replay, link, poll | 930, 21, 39 | 73, 104, 101 | 26.3, 25.6, 26.2 |

On that machine, 80,000/s with two copies is 80% of saturation, where any lost CPU time builds a queue.
The target needs less CPU time for each commit, and scheduling alone cannot provide it. The profile is
flat apart from `send`, which takes 19%.

## Decision

- Kept: *priority*, *spread* and *replay*. *spread* lets the WAL grow to 1.9 times
  `storage.checkpoint_size` instead of 1.5, which lengthens the worst recovery.
- Kept without a measured gain, because each removes a pause that earlier traces had shown and that these
  runs are too short to contain reliably: *purge* (every 18 s), and clearing a memtable's next hash index in
  steps (38 ms, once).
- Dropped: *link* costs latency. *poll* and *nice* showed no gain of their own.
- Not tried: sending the acknowledgement from the WAL's thread, which needs a lock around the TLS
  connection, and `RWF_DSYNC`, which saves a sleep only on a disk with forced unit access.

## The doubled row cache

Saturated autocommit writes in thousands a second, in alternating runs of 25 s on machines B and C, with
accounts, CPUs and the cache all at 3/8 of the standard server's. There is no gain, so the default is 256 MiB again.

| Row cache | B | C |
|---|---|---|
| 256 MiB | 30.4, 28.2, 31.2 | 30.2, 32.0, 33.8 |
| 512 MiB | 26.5, 29.8, 32.1 | 30.2, 26.3, 32.8 |
