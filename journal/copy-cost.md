# The cost of a copy

## Problem

A copy took 4 CPU-seconds a GB on `fa871b1`, and reached 25 to 40% of the disk's rate. The targets are 1.5 CPU-seconds, 70% of the
disk or 80% of the link, and 0.6 s for the standard move. The median stall of a move was twice that of a window without one.

## Roofline

The standard move has 330 MB of tables. These limits are for the large machine.

| Resource | Limit | Standard move |
|---|---|---|
| Disk, direct writes | 1,700 MB/s, measured | 0.19 s; at 70%, 0.28 s |
| Link of 1 Gbit/s | 119 MB/s of payload, less an estimated 14 MB/s of replies and replication | 3.1 s. A copy can therefore reach 84% of the link only if it leaves the queue no time to drain. |
| Encryption and decryption | 0.4 CPU-s/GB, measured | |
| Five unavoidable copies: read, send, receive, write and verify | About 0.5 CPU-s/GB at 10 GB/s each, estimated | |
| Allocating, writing back and later freeing the page cache's pages | About 0.4 CPU-s/GB, estimated | With the two rows above, 1.3 CPU-s/GB |
| Steps that do not depend on the size | Flush 0.17 s, installation 0.03 s, catch-up, probes and publication 0.2 s, measured under load | 0.4 s |

So 0.6 s needs both the disk's full rate and shorter fixed steps, and 1.5 CPU-s/GB leaves almost nothing for copies in user space.

## Profile

Four moves of an idle account of 660 MB, half of it history, on a busy machine. These are shares of both servers' samples.

| Work | Share |
|---|---|
| The kernel, for files | 24% |
| RocksDB and LZ4, mostly a compaction that the import had left | 24% |
| `memmove` and `memset` | 12% |
| AES-GCM | 12% |
| The kernel, for sockets | 10% |
| Attempts to compress | 1.5% |

Each byte was copied twelve times, and cleared three times. OpenSSL's memory BIO made two of those copies and cleared twice.

## Changes

| Change | Effect alone |
|---|---|
| A BIO on the stream's own buffers, and at most 256 KiB of queued output on a bulk connection | Together: 1.09, 1.08 and 1.09 CPU-s for a move of 228 MB before; 0.94, 0.99 and 1.01 after. The runs alternated on a busy machine. |
| No read-ahead into the row cache, and no seeks past old versions | Not timed alone here. On an unmerged branch it ended stalls of 23 to 837 ms after many moves. |
| A pause after a slow discard | Not timed alone here. On that branch the switch came 16 ± 4% sooner. |
| The tail of a copy leaves from a bulk loop | Not timed alone here. On that branch the stall fell by 9 ± 8%. |

An experiment was to switch these and five further settings at random before each move. Its first run ended in a failover, and its
second exceeded its time limit, so it gave no figures.

## Not adopted

- **`SCHED_RR` for the event loops, or `SCHED_IDLE` for bulk threads.** The first move of that experiment ended in a false failover.
  Only that run had these two settings, and which of them it had drawn was not recorded. Some waits spin with `sched_yield`, which
  never lets a thread of a lower class run, and the control loop had the ordinary class. Neither is safe before that changes.
- **Four streams instead of eight.** One stream sends a whole file. Without its history the standard move has five large files, so the
  fifth would run alone. Fewer streams need ranges that any stream can take.
- **Verification in memory.** Reading the files back and hashing them was an estimated 5% of the samples, and RocksDB verifies only files.

## Open

- A destination writes through the page cache, which costs most. Direct writes would leave the new owner cold.
- The [warm-up](move-stall.md#warming-the-new-owner) covers the row cache, and scans only during a copy.
- Uploads to an object store use libcurl's own sockets, and are [not paced](link-pacing.md).

## Against `fa871b1`

Alternating runs of `b7b7d48` and `fa871b1`. No idle machine was available: this one had a load average of 50 to 120 on 32 CPUs, so only
the copied bytes are exact. No run was made against the baseline `ec553a3`.

```sh
unshare --net bench/run move --real-network --moves 2 --repeats 1 --scale 0.25 --mover-megabytes 600 --settle-seconds 2
bench/run move --moves 4 --repeats 1 --scale 0.1 --mover-megabytes 2300 --cpus 4
```

| 1 Gbit/s, a quarter of the standard rates | `fa871b1` | `b7b7d48` |
|---|---|---|
| Median stall, ms | 4,655; 2,650; 2,132 | 992; 540; 1,778 |
| Worst stall, ms | 5,652; 3,183; 2,365 | 1,099; 648; **2,854** |
| Median stall without a move, ms | 4,120; 1,464; 1,298 | 740; 283; 1,632 |
| Neighbours' median, ms | 17.8; 12.6; 15.1 | 7.5; 6.3; 18.3 |
| The same without a move, ms | 9.2; 6.7; 7.5 | 6.4; 5.6; 14.1 |
| Duration, s | 4.4; 4.5; 4.3 | 3.5; 3.6; 4.5 |
| Copied bytes, relative to the tables | 2.12 in each | 1.12; 1.16; 1.12 |
| Share of the link, % | 88; 87; 89 | 57; 60; 46 |

| Loopback, a tenth of the standard rates | `fa871b1` | `b7b7d48` |
|---|---|---|
| Median stall, ms | 136; 30.3 | 156; 80.2 |
| Worst stall, ms | 148; 53.9 | 601; 104 |
| Median stall without a move, ms | 132; 30.8 | 225; 42.7 |
| Duration, ms | 3,238; 1,571 | 2,219; 1,317 |
| Copied bytes, relative to the tables | 2.09; 2.08 | 1.08; 1.07 |
| CPU-seconds a GB | 2.11; 4.84 | 4.08; 5.95 |

The smaller copy is due to [the archive](archive.md). On loopback the new build had the longer stalls, with and without a
move, and the higher CPU time for a GB, in both pairs. It alone ran an archive. That needs a repetition on an idle machine.

Single runs on an idle machine, with all history copied and before that comparison:

- Ten standard moves on loopback took 1.33 s and 4.5 CPU-s/GB at the median. They stalled 20.5 ms, against 11.2 without a move, and paused for 1.77 ms.
- Two standard drains took 17.5 and 19.2 s, and stalled 143 and 232 ms. That is twice the time recorded for `fa871b1`, and the cause is open. At half
  the scale on the busy machine, both builds took 9.0 s without an archive. With an archive that had yet to upload the loaded rows, the new one took 18.8 s.

On the busy machine, `tail-replay` at a tenth of its scale replayed 145,000 commits a second, after its source had made 43,000.

## On an idle machine

The runs above suggested longer stalls and slower drains than `fa871b1`'s. Three alternating runs of `aaf79bb` on an idle machine with 32 CPUs
did not confirm that. [The earlier figures](figures-before-0.4.0.md#moves-on-loopback-and-on-a-limited-link) have the main columns, and these are the others.

| Runs 1; 2; 3, in ms | `fa871b1` | `aaf79bb` |
|---|---|---|
| Loopback: worst stall without a move | 28; 37; 35 | 22; 14; 30 |
| Longest service time | 31; 32; 29 | 35; 37; 43 |
| Pause | 1.43; 1.49; 1.52 | 1.14; 1.32; 1.44 |
| Neighbours' p99 | 7.1; 6.3; 6.0 | 4.5; 4.9; 6.4 |
| 1 Gbit/s: longest service time | 257; 276; 288 | 52; 37; 42 |
| Duration | 6,356; 6,270; 6,442 | 4,191; 4,177; 4,082 |
| Neighbours' p99 | 40; 25; 82 | 11.9; 6.9; 6.3 |
| Drain: median of a copy's `send` step | 638; 150; 714 | 138; 126; 101 |
| Median of its `install` step | 12; 11; 12 | 45; 43; 40 |

- The shorter move comes from the omitted history. The CPU time per GB is unchanged on loopback, and 8 to 13.5 s on the limited link.
- The first move of each run was slower than `fa871b1`'s, and so was the `install` step. Neither cause is known.
- The driver now waits for the archive before a drain, so a drain with a lagging archive was not measured again.
- The changes were not timed singly.

## Profile under the standard load

`perf` sampled four moves of 366 MB on an idle machine at `c7f2cd31`, less the samples of windows without a move. The figures are CPU-seconds a GB on all servers.

| Work | Loopback | 1 Gbit/s |
|---|---|---|
| OpenSSL | 1.0 | 1.2 |
| Wake-ups, context switches and interrupts | 1.5 | 1.5 |
| `memmove` and `memset` | 0.7 | 0.9 |
| The kernel's copies for sockets and files | 0.6 | 0.7 |
| Zstandard | 0 | 0.8 |

Encryption takes 1.0 here, not the 0.4 of the roofline above. With the kernel's copies, that alone exceeds the target of 1.5, so the target needs another
cipher implementation or TLS in the kernel, which this machine lacks. The largest avoidable cost is that each chunk passes between two threads on either side.

By reading, the slower `install` step is the flush that removes the omitted history from the new copy's manifest, which `fa871b1` did not have.

A standard drain took 7.3 s with `moves.max_transfers` at 6 and at 16, and stalled 80 and 49 ms, in one run each. Its 250 switches ended after 0.9 s. With 16,
the median `send` step rose from 132 to 321 ms, so the copies share a limit that is not their number. It was not found.

## The archived part of a current segment

A drain's log showed copies of 17 MB for accounts with 8.2 MB of tables. Each of their ten databases had one change log file, and a commit in the last 5 s, so no
file could be omitted. That is the normal state of a small database: its file closes at 8 MiB or after hours.

**Invariant.** A new copy has every commit after the omitted range, and lacks only commits within it. Its manifest lists a cut file only once that file has arrived, and
the installation checks every record in it.

| Option | Verdict |
|---|---|
| Close a file after an idle gap, or at a smaller size | The first helps only the benchmark, whose rows are loaded before a pause. The second multiplies files and the manifest. |
| The source writes the suffix to a new file | It needs disk space, and a move is the remedy for a full disk. |
| The installation request lists the cuts | A wire change, and a second description of the files that can disagree with them |
| **A link under the name of a segment that begins at the cut, sent from an offset** | Chosen. The destination derives the cut from the file's first record and size. No format changes. |

The suffix begins with the last omitted commit, not the first retained one, because the manifest needs the time of the last removed commit. Finding it reads the segment,
outside the flush's lock and for at most 2 s for each snapshot. The simulator adopted 504 suffixes in 72 of 206 seeds with an archive, and all passed.

In three alternating drains of 60 accounts, the copies had 1,023, 1,007 and 1,007 MB before, and 603, 619 and 608 MB after: 2.05 and 1.24 times the tables.
The machine had a load average of 95 to 120, so the durations (18.9, 5.9 and 7.0 s; 8.5, 8.0 and 7.1 s) show nothing. The threads outside the event loops used
12.3 to 16.8 CPU-seconds before and 12.0 to 12.4 after, with the new warm-up. So bytes are the smaller part of a small account's cost.

## Where a gigabyte's CPU time goes

Seven moves of 353 MB at a fiftieth of the standard rates, on the busy machine. These are the samples of all bulk and blocking threads, in CPU-seconds a GB.

| Work | | Avoidable? |
|---|---|---|
| AES-128-GCM and the rest of OpenSSL | 0.99 | Only with another library. OpenSSL 3.0 encrypts 4.9 GB/s here, which alone is 0.41 for both sides. |
| Sockets: send, loopback delivery, receive | 0.78 | No |
| Writing to the page cache, write-back and syncs | 0.83 | Partly, see below |
| Reading the source's files, and reading back for verification | 0.15 | Half of it |
| Freeing the old copy | 0.17 | No |
| Yields, waits and wake-ups | 0.55 | They keep the event loops' waits short. |
| RocksDB: the flush, and verification | 0.19 | No |
| `memmove`, `memset`, allocation and page faults | 0.46 | About half, with a record layer of our own |
| The product's own code, and the rest | 0.41 | |
| All | 4.53 | |

The first five rows are 2.9, twice the target, and no row that the product controls is a tenth of the total. Nothing here was changed:

| Tried on a file of 64 MiB, in steps of 256 KiB, four runs | Write and sync, CPU-s/GB | Verdict |
|---|---|---|
| As the copy does | 0.53 to 0.66 | |
| `fallocate` for each 16 MiB first | 0.35 to 0.54 | About 3% of a move. `File::allocate` also disables btrfs's checksums, so it would need a second kind. |
| Direct writes | 0.26 to 0.32 | About 8%, but verification then reads the device, which [was slower](io-scheduler.md#options), and the new owner is cold. |

Compression was 0.01 on loopback, so its attempts on incompressible data do not matter there.
