# Background I/O

## Problem

Slow WAL syncs overlapped 93% of each move's worst transaction. Copies had a rate limiter that sampled every 50 ms,
removal had its own pauses, flushes and compactions wrote back 1 MiB at a time, and reads had nothing. Nothing
bounded their sum: one drain had 181 requests in flight.

## The device

`experiments/background_io.cpp` times a 4 KiB direct write and `fdatasync` beside one kind of work. These are the ranges over three
virtual machines with 8 CPUs and ext4, one run each.

| Background work | In flight | MB/s | Sync: median, ms | Sync: p99, ms |
|---|---|---|---|---|
| None | | | 0.14-0.17 | 0.3-0.5 |
| Direct writes | 256 KiB | 812-1,071 | 0.4-0.5 | 1.0-1.5 |
| | 2 × 256 KiB | 1,252-1,359 | 0.6-0.8 | 1.5-2.2 |
| | 4 × 256 KiB | 1,354-1,808 | 1.1-1.3 | 2.5-3.1 |
| | 4 × 1 MiB | 1,672-2,614 | 3.3-4.8 | 7.1-8.9 |
| Buffered writes, each written back | 256 KiB | 143-162 | 0.2 | 0.5-0.8 |
| | 4 × 256 KiB | 720-865 | 0.2-0.3 | 0.9-1.9 |
| | 8 × 256 KiB | 1,345-1,419 | 1.0-1.1 | 3.2-3.6 |
| Synced writes of 16 KiB | 4 | 54-101 | 0.3-0.5 | 0.6-2.8 |
| | 16 | 113-162 | 0.5-0.7 | 1.0-2.8 |
| Discards | 2 MiB | 1,584-2,483 | 0.2-0.3 | 0.9-2.5 |
| Discards, idle half of the time | 2 MiB | 643-947 | 0.1-0.2 | 1.0-1.3 |
| | 16 MiB | 1,285-1,444 | 0.1-0.2 | 4.0-4.8 |

A sync costs about 1 ms per MiB in flight, and little throughput is gained beyond 1 MiB. So the quantity to control is
bytes in flight, not a rate. At 1.3 GB/s, the standard move's 341 MB of tables need 0.26 s, and a drain's 4.2 GB 3.2 s.

## Design

One window, adjusted at every WAL sync ([storage](../docs/storage.md#background-io)). It is a decorator of
`FileSystem`, so the simulator runs it, and a caller only names a priority. Fair shares by weight, as in Seastar, were
not needed with two classes. Directory syncs and the `MANIFEST` are not scheduled, because RocksDB holds locks there.

## Options

`bench/run move` on an otherwise idle 32-CPU virtual machine. The options alternated within each of three runs, two moves
each. The hypervisor took 2.2, 1.0 and 0.15 CPUs in them, and [level 0 grew](level-0.md) with every move, which harms the
later rows. **The stalls of these runs show nothing**: without a move they reached 30-80 ms. Times are in ms, one for each run.

| Option, in the order of the run | Sending the snapshot | Until the switch |
|---|---|---|
| Before: the old pacer, history first (three runs of its own) | 1,881; 1,481; 1,153 | 2,328; 1,963; 1,606 |
| Scheduler, direct I/O, history afterwards | 770; 1,300; 749 | 1,221; 2,050; 1,241 |
| The same, history first | 2,366; 1,950; 1,466 | 3,035; 2,604; 1,949 |
| **Buffered tables** | 686; 692; 484 | 1,259; 1,165; 808 |
| Direct, unlimited window | 804; 714; 562 | 1,287; 1,238; 821 |
| Direct, without repeating the source's reads | 1,092; 950; 622 | 1,586; 1,360; 899 |
| Direct, 8 streams | 1,142; 1,034; 597 | 2,018; 1,956; 1,253 |
| Direct, window fixed at 256 KiB | 2,753; 1,870; 1,048 | 3,657; 2,535; 1,482 |

- **Direct I/O lost for tables**, against the table above: verification reads every byte back, which halves the device's
  rate. History is checked in memory as it arrives, so it stays direct.
- Direct writes with buffered verification were worse still on small machines (neighbours' p99 18 ms against 8). The kernel's
  read-ahead, 8 MiB here, bypassed the window. SST files and copies now turn it off.
- With 8 streams the installation took 300-450 ms, because it checked again the files whose check was still running. It
  now waits for them.
- Fetching the history from the standby took 440-550 ms in the quiet run, and from the source 730-1,170 ms. The other two runs
  show no difference. Copying the *tables* from the standby was not built.

## The chosen options

Three servers with two CPUs each on one 8-CPU machine, at a fifth of the standard rates; six pairs of alternating runs of
10 moves, on four machines. The CPUs limit the copy. The second build also has other work on the commit path, so
**the scheduler's own gain is not isolated**.

| Medians, ms | History afterwards, old pacer | Scheduler, buffered tables, 8 streams, repeated reads |
|---|---|---|
| Stall | 26; 26; 14; 71; 23; 16 | 24; 20; 11; 38; 9; 16 |
| Without a move | 15; 11; 7; 30; 12; 10 | 13; 11; 5; 13; 7; 9 |
| Fence to first write | 6.9; 6.8; 7.0; 22.3; 10.6; 9.9 | 4.0; 4.3; 3.4; 6.4; 4.8; 4.5 |
| Installation | 57; 53; 36; 80; 53; 49 | 15; 15; 9; 13; 8; 10 |
| Until the switch, after 340 of 680 MB | 1,663; 1,698; 1,022; 1,953; 1,257; 1,108 | 1,567; 1,494; 847; 1,826; 916; 1,234 |

## Drain

On 8-CPU machines, at a fifth of the standard size, where the CPUs are the limit. One run on each of two machines:

| | Duration, s | Longest stall, ms | p99, ms |
|---|---|---|---|
| Before | 5.9; 12.2 | 230; 564 | 125; 243 |
| Scheduler and shared directory syncs | 8.3; 12.1 | 100; 93 | 24; 38 |
| Also 16 transfers instead of 6 | 9.0 | 59 | 18 |
| Buffered tables | 7.6 | 61 | 17 |

A later run under a profiler took 5.5 s and stalled 215 ms. `syncfs` would share more syncs, but it also writes the dirty
pages of every other program on the file system.

## Imports

`bench/run bulk-load` tried a limit of 64 or 256 windows a second in place of `limits.large_commit_rate`. With two CPUs for each
server, the import reached only 17-20 MB/s under every limit, and the neighbours' p99 was 7.0 and 12.1 ms against 7.7. That
shows no gain, so the fixed limit stays. An import's flushes, fragments and compactions are scheduled like any others.

## Separate machines

Three servers and the clients on four machines with 8 CPUs, at a fifth of the standard rates, four moves each. A tunnel in user
space carries all traffic; raw TCP got 146 MB/s beside the full load. At full load the moving account's 32 connections could
not keep their schedule even without a move.

| Build | Until the switch, s | With history, s | Median stall, ms | Without a move, ms |
|---|---|---|---|---|
| History afterwards, old pacer | 1.4 | 3.1 | 143 | 29 |
| Scheduler and compression | 1.3 | 3.1 | 172 | 40 |
| Without compression | 6.4 | 7.7 | 207 | 39 |
| Link queue of 5 ms instead of 20 | 1.8 | 6.0 | 78 | 37 |
| Link queue of 2 ms | 4.9 | 15.9 | 63 | 37 |

Here the stall is the link's queue, which each statement crosses. A shorter target halves it, but jitter then
shrinks the window, so 20 ms stays. The tables are incompressible, so the third row shows the link's variation
and no gain of compression.

| Drain of 50 accounts, alternately | Duration, s | Longest stall, ms | p99, ms | p99 without a drain, ms |
|---|---|---|---|---|
| Old pacer | 4.7; 4.7; 5.9 | 1,060; 330; 192 | 78; 59; 82 | 26; 22; 21 |
| Scheduler | 5.9; 5.3; unfinished | 114; 85 | 58; 46 | 31; 20 |
| Scheduler, five later runs | 5.0; 4.4; **44**; 3.2; 4.0 | 305; 166; 150; 75; 130 | 98; 67; 28; 34; 44 | 16; 12; 10; 13; 14 |

The sixth drain of both series did not finish. In the second, the earlier clusters' files had filled the destinations to the
space that they keep for their own accounts; the first was not inspected in time. **The 44 s are unexplained.** One server began
no copy for 9 s, and its last eight 33 s later; each copy was fast, and nothing was logged. That fits candidates that stalled
for `rebuild_delay` (10 s), after which `PeerSelector` avoided the only possible peer for 30 s. [The causes were traced later](stall-causes.md#drains).

One move of 3.2 GB of tables and 3.2 GB of history, right after their import, switched after 15.9 s and ended after 31.0 s.
Its snapshot took 0.4 s. It ran at 207 MB/s, or 79% of the 261 MB/s that raw TCP reached on the idle link. It stalled
112 ms, against 149 ms in the window without a move, so **the limit of 50 ms was not shown**. A larger account did not fit:
of 24 GB free, a destination keeps 17 GiB for its own accounts.
