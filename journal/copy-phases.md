# The phases of a copy, and of a drain

## Problem

At `f6c4969b` the standard move took 1.13 s on a quiet machine, against a target of 0.6: 135 ms for the snapshot, 595 to send it, 25 to install it, and 333 until the fence.
A drain of 2 GB took 6 to 15 s against 4, and [its copies shared a limit](copy-cost.md#profile-under-the-standard-load) that had not been found.

## Method

A throwaway build timed each wait of a copy, and read its options from a mapped file, so that they alternated every second move within one run of `bench/run move`.
**Quiet** figures are from a machine with 32 CPUs and nothing else running. **Loaded** figures are from one with a load average of 25 to 50 and a shared disk, at a quarter
of the standard rates or less. `strace` listed the file operations of one account in a drain.

## Files that were written twice

For each account of 8 MB, a drain wrote the tables up to four times: the new owner's flush, the copy, and a compaction of that one file on each server. RocksDB rewrites a file that was
ingested into the last level once a later snapshot exists, [only to zero its sequence numbers](level-0.md#not-done). The flush that ends an installation is such a snapshot.

**Invariant.** A deferred job is resumed by the ingestion or compaction that makes any other compaction due, and runs before its instance closes.

| Option | Verdict |
|---|---|
| Ingest the first file with sequence number 0 | A compaction drops such keys under a snapshot at 0, and it covers only the first flush. |
| `disable_auto_compactions` | The engine would have to choose every compaction. |
| **Keep RocksDB's job queued while it has nothing else to do** | Chosen. The job picks its files only when it runs, and RocksDB schedules no second one. |

| Quiet drains, one run each | Written, MB | Servers' CPU-s, with the load | Duration, s | Longest stall, ms | Steal |
|---|---|---|---|---|---|
| Before | 5,655 | 195 | 8.8 | 18 | 1.06 |
| Deferred, with [write-back threads](#write-back-on-threads-of-its-own) | 3,823 | 183 | 9.3 | 211 | 0.63 |
| Also the I/O window fixed at 2 MiB | 3,273 | 159 | 7.8 | 48 | 0.04 |
| Instead 12 transfers, 8 flushes, and write-back threads for flushes | 3,282 | 173 | 8.4 | 16 | 0.07 |

The deferral alone, in loaded drains of 50 accounts, wrote 1,748 and 1,590 MB against 2,309 and 1,866. So it saves writes, but **no gain in time is shown**.
An ingested file keeps its filter, and its reads apply a global sequence number; that cost was not measured.

## From the installation to the fence

These steps followed each other. The times are from one loaded move.

| Step | ms |
|---|---|
| Repeating the source's recent reads | 15 |
| The first probe: replay, and loading the latest commits' blocks | 33 |
| Scanning the source's row cache | 19 |
| Reading those rows on the destination | 73 |
| 35 further probes, for up to 8 MiB of lock history at 256 KiB each | 55 |
| The last probes and the publication | 31 |

The scan and the reads now start with the first probe, and only a probe that a fence could follow waits for them. From the first probe to the end of the move, loaded medians of 4 to 8 moves
fell from 120 to 100, from 165 to 108, from 171 to 156 and from 314 to 174 ms. The first and last pairs overlapped only the first probe.

## Write-back on threads of its own

A bulk thread waits for each write-back of 256 KiB, and holds its part of the I/O window while it waits for a CPU. With a busy process on each CPU, the receivers spent 3.5 of 4.8 s waiting for
the window. `experiments/background_write_back.patch` moves those steps to threads of normal priority.

| Machine, busy processes for each server's CPUs, moves of each variant | `send`, ms: before | With the patch | CPU-s/GB: before | With the patch |
|---|---|---|---|---|
| Quiet, 2 for 8, 6 | 1,035 | 944 | 5.3 | 6.0 |
| Loaded, none, 4 | 1,022 | 872 | 3.5 | 4.3 |
| Loaded, none, 8 | 574 | 576 | 4.9 | 5.4 |
| Loaded, 2 for 2, 6 | 879 | 1,382 | 4.4 | 4.6 |
| Loaded, 4 for 2, 6 | 820 | 494 | 2.9 | 4.7 |
| Loaded, 4 for 2, 20 | 442 | 384 | 3.7 | 5.0 |

It gains about a tenth of the time, and took more CPU time in every run, so it was **not adopted**. The receivers then wait for the connections instead, whose bulk loops encrypt and decrypt.
Without it, a copy still sent 105 to 350 MB/s beside one or two busy processes for each CPU.

## Priorities

Six quiet moves each, with the patch above, and two busy processes on each server's CPUs. The clients' backlog dominates these stalls.

| Bulk threads | Duration, ms | Stall: median (worst), ms | Median without a move |
|---|---|---|---|
| `SCHED_BATCH`, yielding every 300 µs | 1,800 | 62 (363) | 57 |
| `SCHED_IDLE` | 2,568 | 44 (94) | 31 |
| No yields | 2,009 | 160 (904) | 27 |

The yields stay. `SCHED_IDLE` may shorten the worst stall, but slows the copy by 40%, and gives it no share of a saturated server.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| A drain in 4 s | The shared disk frees the drained server's 4 GB while it takes the copies. That server has no commits, so nothing paces its discards. | Discards were outstanding for 4.5 to 8.5 s of each quiet drain, summed over requests. With the window fully open, a write-back took about 5 ms instead of under 1. More transfers only lengthened each one. |
| 1.5 CPU-s/GB | Encryption and the kernel alone exceed it. | Loaded profile, in CPU-s/GB: AES-GCM 0.8, sockets 0.7, buffer copies and clearing 0.35, reading and verifying 0.3 or more, writing to the page cache 0.5. The kernel has no TLS, and OpenSSL 3.0 does not use VAES. |
| 0.6 s, and 70% of the disk | The snapshot's flush, the last file's verification and the warm-up send nothing. Writes within the window reach about 1 GB/s. | 135 ms, 45 to 130 ms, and 100 ms or more. The table files alone need 0.34 s at that rate. |
| A stall of 1.25 times that without a move | The source is 68% busy without a move, and the mover's 32 connections have little slack. | The table above |
