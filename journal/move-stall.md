# The stall of a move

## Problem

At `c0291e9` the standard move stalled a client for 22.7 ms at the median, although the servers' pause
was 2.9 ms. [The cutover's entry](cutover.md) blamed the disk: the copy's writes and the clean-up's
discards were thought to delay the WAL's syncs. That guess was mostly wrong.

## Method

A preloaded library logged every write, sync, truncation, event loop iteration and timer that took over
2 ms, in all processes, with the thread's CPU time and context switches. We matched these with the peaks
of the load generator's timeline, and used `sched:sched_switch` to see which thread took a loop's CPU.

The machine was shared with compilers, and three servers and the clients had 14 CPUs. At full scale that
was overloaded (147 ms at the median, 62 ms without a move). So the **busy** runs below use
`bench/run move --scale 0.3 --mover-megabytes 900 --cpus 6`: 730 MB a move, at 30% of the rates. Two
such runs of one build differ by a factor of two. They locate causes; they do not measure gains.

## Causes

| Cause | Evidence | Action |
|---|---|---|
| The copy ran on the clients' event loops: TLS for four connections, buffer allocation, and parsing 400 MB of change logs to verify them. A transaction crosses a loop five to ten times. | Of the 12 worst stalls in 10 moves, 10 fell in the copy. Nearly all had late or slow loops, and only 3 a WAL write or sync over 5 ms. | Bulk loops |
| Threads of the blocking pool took a loop's CPU for about 3 ms at a time. | Iterations of 4–17 ms with 1 ms of CPU time and one involuntary switch | `SCHED_BATCH` and nice +5 for copies, snapshots, compactions and removal. It is rarer now, but still happens. |
| The virtual disk stops for 27–36 ms, for all three servers at once. | Once in each of two runs of 13 moves; once with a truncation in progress, once without | None. It is below the guest. |
| A cold destination | 4 ms of extra CPU time over all loops in the 6 ms after a switch: the catalog, plans, and reads from RocksDB. No function has over a quarter. | None |
| Importing open transactions | 2.6 ms for 300, with 407 page faults | None |

## Options, in busy runs

Times are in ms. Each row is one run of 8 to 13 moves.

| Build | Stall: median (worst) | Without a move | Copy, MB/s | Result |
|---|---|---|---|---|
| Before (`8602d3f`) | 29.3 (42) | 10.7 | 440 | |
| Bulk loops and one pacing of removal (`1670d24`) | 12.5 (43) | 4.9 | 814 | Kept |
| The same again | 11.1 (16) | 6.2 | 768 | |
| Also compactions and the snapshot's flush (`4595cf0`) | 18.1 (61) | 15.1 | 583 | Kept for the traces: these threads were 8 of 19 long preemptions |
| The same again | 15.1 (50) | 9.2 | 656 | |
| At most 1 chunk in the destination's device queue | 33.2 (54) | 16.2 | 328 | Dropped |
| At most 2 | 22.5 (50) | 9.6 | 445 | Dropped |
| Chunks of 512 KiB instead of 256 | 11.9 (42); 18.7 (46) | 6.6; 8.9 | 842; 629 | Dropped: no clear gain |
| A time slice of 0.5 ms instead of 3 for background threads | 15.5 (48) | 6.8 | 665 | Dropped: preemptions still averaged 2.6 ms |

Not tried: `SCHED_IDLE`, which would let a saturated server starve its own drain; and direct I/O on the
destination, whose verification would then read everything back from the device.

## File removal

Removal was paced twice: by 1 MiB truncations in the file system layer, and by a pause after each 8 MiB
in the scratch space. We removed 384 MiB beside three writers of 4 KiB synced blocks, in one busy run:

| Removal | Duration, ms | Sync latency p50, p90, p99, ms |
|---|---|---|
| None | | 0.27–0.40, 0.7–1.7, 4.8–5.7 |
| Files of 16 MiB, no pause | 210 | 1.03, 4.0, 7.5 |
| Steps of 1 MiB, no pause | 468 | 0.92, 3.2, 6.7 |
| Steps of 4 MiB, each followed by a pause as long | 418 | 0.40, 2.2, 6.4 |
| Steps of 1 MiB, likewise | 1,167 | 0.39, 1.4, 3.7 |
| Steps of 256 KiB, likewise | 2,830 | 0.30, 1.0, 3.6 |

The truncations stay, in steps of 2 MiB, because they also cover compactions and retention. This ext4 has
no journal and discards inside `ftruncate`. One with a journal discards at its next commit, so each step
is now synced; that case is not measured. A new snapshot still waits for the removals queued before it.

## On an idle machine

One run each of `e0b8a81`, at full scale with 8 CPUs a server. It has the changes above that were kept, but not those
of the last table under [Drain](#drain).

| Run | Stall: median (worst) | Without a move | Pause | Import | Fence to first write | Neighbours' p99, in and between moves |
|---|---|---|---|---|---|---|
| Before (`c0291e9`), 20 moves | 22.7 (39.8) | 10.5 (20.9) | 2.9 | | | 7.5, 5.0 |
| 25 moves | 17.6 (40.7) | 9.8 (21.3) | 2.9 | 0.13 | 8.2 | 8.1, 4.9 |
| 12 moves, 1,000 connections, 600 open transactions | 29.2 (52.7) | 9.1 (28.2) | 9.5 | 5.7 | 20.5 | 10.7, 5.4 |

The median fell by a fifth and the worst case did not move. The longest transaction in a second without
any move already reaches 20 ms, so the target needs a shorter tail of ordinary commits too. The move
took 1.40 s for 776 MB, against 1.16 s for 734 MB.
[Performance](../docs/performance.md) has the final figures.

## Drain

The same build drained a standard server in 10.4 s, against 8.2 s earlier, with a longest stall of
66 ms. Its moves started 4 ms apart, which did not shorten that stall (71 ms before). The switches end
within 1.5 s. The rest is 250 copies of 17 MB for new standbys, and a third of each is its snapshot and
install, in which it sends nothing. In busy runs, which saturated the 14 CPUs:

| Bulk loops for 6 CPUs | `moves.max_transfers` | Duration, s |
|---|---|---|
| 2 | 4 | 14.4, 13.3 |
| 3 | 4 | 11.5 |
| 3 | 6 | 11.3 |

The defaults are now one bulk loop per two CPUs, and 6 transfers.

## Large accounts

One run each on the busy machine, with 40 databases, one copy and 30% of the standard rates. Source and
destination share the disk. No client saw an error, and `verify` passed. The last row is
`bench/run move --copies 1 --scale 0.3 --mover-megabytes 47000 --moves 1 --repeats 1 --cpus 6`, at `f0b7913`.

| Data and history | Duration | Rate; disk, MB/s | Stall, ms | Pause, ms | Peak memory: source (before), destination, MiB |
|---|---|---|---|---|---|
| 5.2 GB, two moves | 8.3 s | 621; 1,098 | 16 and 28 | 3.1 | 680 (466), 141 |
| 29.6 GB | 73.7 s | 401; 1,027 | 63 | 2.6 | 948 (635), 327 |

The large move **misses both targets**: it ran at 39% of the disk's rate, and 9 of its 74 seconds had a
transaction over 20 ms. Its fence to first write took 26.5 ms, and its neighbours' p99 rose from 2.6 to
7.4 ms. Memory rose by about 320 MiB on each side for 29.6 GB, and by 140–210 MiB for 5.2 GB. It includes
the commits of a longer run; we did not break it down.

Turning the pacer off (`moves.latency_allowance = "100ms"`) left a standard move at 686 MB/s, so the depth
of the device queue probably limits the rate. We did not raise it, because WAL syncs wait in that queue.

A last busy run of the final build, at a load average over 100, had stalls of 37 ms at the median and
115 ms at worst (13 and 22 without a move), and drained in 13.5 s. On saturated CPUs a move still costs
its clients far more than 20 ms.

## Rooflines

| Path | Limit | Measured on the idle machine | The difference |
|---|---|---|---|
| Fence to first write | About 4 ms: a directory write (2.0), an attach (0.9), and one commit on two servers (about 1) | 8.2 ms | In a busy trace: about 1 ms for the catalog, 1 ms for the first insert, which seeks the table's last key, the transaction's other round trips, and a commit of 2–3 ms under load |
| The same with 600 open transactions | The same, if their state were sent before the fence | 20.5 ms | Each adds about 20 µs to the export, transfer and import |
| Copy | 1,692 MB/s, the disk's direct write rate | 569 MB/s | Snapshot 75 ms and verification 146 ms of 1,397. Four streams each wait for one chunk of 256 KiB, and the pacer yields to the WALs on the same disk. |

Later work: [the destination's warm-up and sending transactions ahead](cutover.md#from-the-fence-to-the-first-write),
and [scheduling, the allocator and level 0](tail-latency.md).
