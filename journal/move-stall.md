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

## Waits for a CPU, traced again

At `c7f2cd31` the median stall was 20 ms, against 11 without a move. `perf` recorded scheduler and block events on an idle machine with
32 CPUs, and a script listed what the event loops and WAL threads waited for during each move's slowest transaction. Tracing raised the
median to 37 ms under a steal of 0.4, so it only locates causes.

| The slowest transaction of 10 moves waited mostly for | Moves | Longest such wait, ms | Change |
|---|---|---|---|
| An event loop that was queued behind a blocking thread's write to the page cache | 4 | 17 in one piece | At most 256 KiB for each system call |
| One that was queued behind library code of a blocking thread, such as a flush | 1 | 33 in 14 pieces | [Real-time priority](#real-time-priority) |
| The WAL syncs of all three servers, on their shared disk | 2 | 58 in 12 syncs | None |
| Nothing long: the source's loop was busy | 3 | | None |

In both traced runs, the first move's slowest transaction came at the switch, where two statements in a row waited over 19 ms each, and the
destination's loops waited for blocking threads. Only a first move needs TLS handshakes, which run on such threads, and the first probe
left them 20 ms. The connections now open during the copy. A later trace showed no such wait, but one run does not prove the cause.

### Each change alone

A temporary build switched options at random before each of 26 moves, in two runs with a steal below 0.04. The table has the least-squares effects on the
logarithms, in percent, for each run. The standard errors are 13 and 6 for the stall, and 4 and 5 for the duration.

| Option | Stall | Duration | Decision |
|---|---|---|---|
| No option: a switch that had no effect | +8; −7 | +2; 0 | |
| 1 MiB of queued output on a bulk connection instead of 256 KiB | −13; +2 | −10; −10 | Kept, for connections that send that much in 10 ms |
| Writes to the page cache in one piece | +33; −14 | 0; 0 | **No gain shown.** They are split on the evidence of the trace, in which they no longer appear. |
| No pacing of the link | +28; +13 | +2; −2 | Pacing stays, on loopback too. |
| Three streams instead of eight | −21; +19 | −7; +3 | No gain |
| The device's window fixed at 2 MiB | +2; +3 | 0; 0 | No gain, so the window does not limit the copy. |

Over those 52 moves of mixed options, the median stall was 17.9 and 14.0 ms against 10.3 and 11.4 without a move, and the worst 30 and 26 against 26 and 23.
The early connections were on in all of them, and were not timed alone.

### Real-time priority

With `real_time_priority`, the event loops and the WAL run under `SCHED_RR`. An [earlier attempt](copy-cost.md#not-adopted) ended in a false failover, so the control
loop now has the same priority, and a spin lock's waiter sleeps after 64 yields. A governor restores the fair policy when under 15% of the CPUs are
spare or a thread uses over 90% of one, and a loop does so itself after 20 ms without sleeping. Three alternating runs of 12 moves, after the changes above:

| Runs 1; 2; 3 | Off | On |
|---|---|---|
| Median stall, ms | 16.3; 13.1; 14.1 | 10.8; 11.9; 13.1 |
| The same without a move | 10.1; 8.7; 11.0 | 8.5; 10.0; 9.7 |
| Worst stall, ms | 31; 32; 38 | 29; 28; 26 |
| The same without a move | 21; 14; 20 | 30; 20; 12 |
| Duration, s | 1.02; 0.75; 0.85 | 0.98; 1.38; 1.02 |
| Pause, ms | 1.6; 1.3; 1.4 | 1.4; 1.5; 1.1 |
| CPU-seconds a GB | 6.8; 5.5; 4.7 | 5.2; 5.1; 5.1 |
| Steal | 0.07; 0.03; 0.21 | 0.03; 0.05; 0.04 |
| Autocommit writes a second at saturation | 109,000; 107,000; 107,000 | 107,000; 110,000; 104,000 |

It is off by default, since loops can delay etcd and other programs on a shared host, and no fault test has run with it.

## Warming the new owner

**Invariant.** A warm-up only reads, has a time limit, and its failure delays no switch beyond that limit. It holds no lock that a takeover needs.

**Too many threads.** In four drains on a busy machine, the longest stall came with the switches. In one it began before the first fence, so cold caches
were not its cause. Each first probe started a blocking thread at the event loops' priority, for about 8 ms of CPU time. The scheduler's counters showed ten such threads
runnable on each destination's 8 CPUs. Warm-ups are now bulk work, two at a time. A probe waits for its turn for at most 0.5 s, during which the source serves, so the
destinations also pace the switches.

**The hot set.** A switch to the standby loaded only what the last 512 commits had written, and a copy added a sample of 4,000 reads. Now the source sends the keys in its row
cache after the first probe, by the request that a copy already uses, and reports that probe as passed only afterwards.

| Source of the keys | Verdict |
|---|---|
| Record reads for a while before the switch | Delays each switch, and 100 ms hold only 400 reads at the benchmark's rate |
| Keep each account's latest cache misses | Memory for every account, and the hottest rows miss least |
| An index by account in the row cache | Two pointers for each entry, and a shared lock on the read path |
| **Scan the row cache** | Chosen. The accounts of a drain share scans, so these take at most one bulk thread. |

Three alternating drains of 100 accounts (`bench/run drain --scale 0.4`) compared `3f3f8458` with this change and [the cut segments](copy-cost.md#the-archived-part-of-a-current-segment)
together. **The machine was busy**, with a load average of 52 to 78.

| Runs 1; 2; 3 | Before | After |
|---|---|---|
| Longest stall, ms | 175; 88; 190 | 36; 52; 102 |
| Duration, s | 6.4; 10.7; 13.3 | 5.3; 8.5; 8.1 |
| Last switch, s | 0.51; 0.45; 0.87 | 0.86; 0.98; 1.02 |
| Copied, MB | 1,680; 1,686; 1,695 | 999; 1,001; 1,002 |
| CPU-seconds outside the event loops | 18.0; 21.4; 21.9 | 14.5; 17.1; 15.8 |

At load averages above 95, three other pairs stalled 1,393, 85 and 91 ms before and 168, 50 and 165 ms after. `moves.max_transfers = 12` gained nothing in two runs at such a load.
One overloaded run of the new build, whose clients were already 0.5 s behind before the drain, stalled 7 s.

**An idle machine did not confirm the gain.** It ran three alternating full drains of `b7c56aa6` and of `36ca71f0`, which has both changes and other work. The changes were not timed singly.

| Runs 1; 2; 3 | Before | After |
|---|---|---|
| Duration, s | 21.9; 8.0; 7.0 | 6.2; 12.2; 12.0 |
| Longest stall, ms | 245; 74; 42 | 22; 98; 44 |
| p99, ms | 19.5; 16.7; 14.1 | 8.2; 21.3; 16.9 |
| Steal | 0.11; 0.12; 0.07 | 0.07; 0.39; 0.05 |

One build's durations differ by a factor of three, probably with the virtual disk. The median duration is higher afterwards, and these runs cannot rule out a regression.

With `--working-set-megabytes 200 --cold --scale 0.25` at a load average above 130, the read p99 after a switch was 75 and 334 ms before (26 and 307 without a move), and 43 and
80 ms after (26 and 53). Those moves took 3.8 and 4.8 s before, and 4.8 and 5.4 s after, since a cold destination uses its second. These runs are too noisy to show a gain.

## Targets that remain missed

The figures are from an idle machine, before the two changes above. [The roofline](copy-cost.md#roofline) gives 0.19 s for the disk and 0.4 s for the fixed steps.

| Target | Figure | Bottleneck | Tried |
|---|---|---|---|
| Stall at most 1.25 times that without a move, and a p99 of 10 ms | Median 14 to 20 ms against 10 to 13; worst 26 to 57 | Ordinary commits alone exceed 10 ms. The rest is event loops that wait for a CPU, and WAL syncs on the disk that all servers share. | Bulk loops, priorities, yields, the I/O window, short writes, real-time priority |
| A standard move in 0.6 s | 0.8 to 1.1 s | The flush, probes and publication take 0.4 s, and the copy is bound by CPU. Loading the cached rows adds to it. | Omitted history, more queued output, the number of streams |
| 1.5 CPU-seconds a GB | 4 to 6.8 | [Encryption and the kernel take 2.9](copy-cost.md#where-a-gigabytes-cpu-time-goes) | Fewer buffer copies, preallocation, direct writes |
| 80% of 1 Gbit/s | 65 to 72% | Framing, replies and replication leave an estimated 84%, the pacer uses about 92% of that, and the fixed steps send nothing. | [A shorter or longer queue](link-pacing.md). A higher share needs a standing queue, which caused the stalls of seconds, so it was not raised. |
| A drain in 4 s, with a stall of 30 ms | 7.3 s; 49 to 80 ms | Each new standby needs a flush on the owner, of up to 16 MB for freshly loaded rows, a sync for each of its files, and a second flush at its installation, all on one disk. | More transfers, cut segments, bounded warm-ups |
| A pause of 1 ms | 1.3 to 1.6 ms | By reading, the rest of a WAL sync on both servers. It was not traced again. | [One message](one-message-handover.md) without etcd |
