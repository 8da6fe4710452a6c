# Speed of the commit path

Measured below SQL with `experiments/commit_protocol/` (see [commit-protocol.md](commit-protocol.md)),
on 8 cores of a busy shared machine, old and new binary alternately. *Standard* is 250 accounts and
512 clients. *Hot* is one database of 100,000 rows and 256 clients.

## Roofline

| Resource | Cost | Limit |
|---|---|---|
| Sync | 0.17 ms for 4 KiB, 0.30 ms for 64 KiB | A commit waits for half of the group ahead and for its own: 0.26 ms. |
| Disk | 380 bytes per commit in the WAL, again in a change log, an estimated 150 in an SST; 875 MB/s | About 950,000 commits/s |
| One account's serial work | Staging and applying three keys: 4–7 µs, as replay on one core shows | 150,000–260,000 commits/s |
| CPU | The same 4–7 µs on 8 cores | Above 1,000,000 commits/s |

The first version took 36 µs of CPU per commit, and its profile was flat apart from the memtable.
The distance to the roofline is cache misses: an account's state moves between cores, and 250
accounts do not fit in any cache.

## Changes

| Change | Workload | Before | After |
|---|---|---|---|
| Flat combining in the sequencer | Hot, thousand commits/s | 32, 36 | 58, 66 |
| | Hot, p99 ms | 52, 46 | 15, 12 |
| | Standard, thousand commits/s | 191, 193 | 244, 212 |
| Memtable keys linked in batches of 32, with interleaved prefetching and word-wise comparison | Hot, thousand commits/s | 62, 63, 62 | 99, 103, 97 |
| | Replay, thousand commits/s | 147, 107, 137 | 184, 261, 225 |
| | Standard, CPU µs/commit | 30.2, 33.4, 30.4 | 26.4, 25.5, 25.7 |
| A standby replays up to 40 ms or 32 KiB together | Through SQL at 67,000 commits/s: cores that the standby's loops use | 1.04, 0.99, 1.10 | 0.88, 0.86, 0.86 |
| | Through SQL at 20,000/s: p99 ms | 2.8, 4.2, 3.2 | 3.8, 3.5, 3.7 |
| Long redo on its own thread, and no checkpoint for 2 s after a start | `bench/run restart`, busy machine: slowest client, s | 2.0, 2.5, 3.5 | 1.6 (one run) |
| | The same on an idle machine | 1.13, 1.15, 1.36 | 1.19, 1.12, 1.19 |
| WAL read-ahead, a hash table of copies, and no second copy of records in recovery | WAL scan, MB/s | 336, 203, 298 | 570, 612, 766 |

**Flat combining.** The sequencer was a mutex around a critical section of a few microseconds. Under
contention fibers suspended on it, and each hand-over then cost a thread wake-up: a convoy, with a
quarter of the profile in the scheduler. Now one committer sequences everything that is queued, and
the batch becomes one WAL entry.

**Batched linking.** After that, skip list searches were most of the critical section and 27% of all
CPU time. A new key now enters only the hash index. Every 32 keys, or before an ordered read, the
searches advance in turn so that their cache misses overlap.

## Result

Three runs on an otherwise idle machine, after these changes:

| Figure | Runs |
|---|---|
| Standard, thousand commits/s | 242, 274, 277 |
| Hot, thousand commits/s | 123, 133, 127 |
| Replay of one database, thousand commits/s | 252, 278, 258 |
| p99 at 20,000/s without a checkpoint, ms | 1.20, 1.16, 1.24 |
| The same with a checkpoint every 4 s | 2.00, 1.83, 1.88 |
| Restart from saturation until all 250 accounts serve, s | 0.65, 0.51, 0.70 |

## Beside an abusive tenant

With `--rate 20000 --blob-clients 32`, one account inserts 200 kB of random bytes per commit as fast
as it can: 130–195 MB/s, which the WAL, the change log, flushes and compaction each write again. The
figures are the other accounts' p99 in ms on an idle machine. Without that tenant it is 1.2 to 2.0.

| Change | Before | After |
|---|---|---|
| An account with 128 KiB in the WAL's next group waits for the one after (8 s runs) | 31, 46, 52 | 10.6, 13.9, 12.6 |
| Large files are truncated 1 MiB at a time when they are removed (6 s runs) | 7.0, 9.0, 15.1 | 4.4, 4.4, 5.4 |
| Write-back of change logs and SSTs every 256 KiB instead of 1 MiB | 4.4, 4.4, 5.4 | 4.2, 4.1, 4.8 |

The first version limited only commits above 512 KiB, so 32 smaller ones made a group of 6 MB.

The second finding was a surprise: on a file system mounted with `discard`, one `unlink` of 64 MiB
held a concurrent sync up for 13–22 ms. Compaction, retention and the clean-up after a move all
remove such files. `remove_path` now frees the blocks in steps, if a write lease shows that no other
descriptor has the file open.

The third change was not kept. Its gain is within the range, and it slowed the writer in two of three
runs. The result is still about 2.3 times the p99 with checkpoints and without the tenant, so the
target of 2 is missed while a tenant saturates the disk. The next step would be a limit on each
account's background I/O.

## What did not help

| Attempt | Result |
|---|---|
| Spinning 16 times longer in `Mutex` before suspending | Hot: 53, 66, 60 became 68, 76, 55 thousand commits/s, and p99.9 doubled. Standard fell from 232, 199, 192 to 166, 158, 196. |
| Transparent huge pages for the heap (`MALLOC_CONF=thp:always`) | Standard: 197, 178, 148 became 179, 167, 215 thousand commits/s, and p99 rose from 9 to 14–17 ms. |

## Affinity

When each client chose only accounts assigned to its own event loop, CPU per commit fell from 35.6,
38.3, 40.6 µs to 26.9, 20.4, 30.9 µs. The store cannot move a fiber, so this gain belongs to the
placement of connections.
