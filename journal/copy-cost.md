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
- A move to the standby, as in a drain, loads only the blocks of recent writes. The source's row cache holds the whole hot set, but has no
  index by account.
- Uploads to an object store use libcurl's own sockets, and are [not paced](link-pacing.md).
