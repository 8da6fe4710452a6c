# The shared checkpoint

## Problem

The shared WAL gives a group of commits one sync, but each checkpoint flushed every account that had changed. When 2,500 accounts
wrote one row a minute, a server made 30,000 to 39,000 syncs and used 20 CPU-seconds for each wave. A restart opened every
account that had a commit in the WAL, and a standby opened for every commit.

## Invariant

A copy's *tail* is its records after the commit at which its own files end.

1. **Durability.** Each record of a tail is in the WAL after the checkpoint's LSN, or in a synced file that the checkpoint
   lists for that copy. A file is removed only once no durable checkpoint, no queue and no reader refers to it.
2. **Visibility.** `applied` may be ahead of a closed copy's files only while its queue holds the whole tail. An open
   replays the tail through `applied` before anyone gets the storage, with the checks of any other replay. So no reader of
   tables or change logs can tell a deferred commit from another, and each database's log stays exact.
3. **Bounds.** A tail that stays outside the copy's files has at most `account_min_flush_size` bytes, all of them together at
   most `checkpoint_size`, and it holds no fragment, staged commit or drop. Recovery reads no shared file, and opens only the
   copies whose tails break these rules.
4. **Isolation.** A part of a shared file holds one copy's records, and the checkpoint has its range and hash. Nothing reads
   across parts, and the file has no header or index. Damage therefore reaches only the copies whose parts it hits.
5. **Ownership.** Parts belong to a copy identifier, which no later stay of the account reuses. A snapshot flushes first, and
   links only the copy's own files, so no move or backup carries a shared file.

The step that makes a checkpoint count is still the replacement of `checkpoint`. A crash before it leaves the old
checkpoint, whose files and WAL are intact, and a shared file that the next start removes.

## Options

| Option | Verdict |
|---|---|
| One RocksDB instance for all small accounts | Needs a second read path, an export for each move and a migration by size. A damaged block harms the neighbours. |
| Keep the WAL until each account has flushed | One idle account holds all of it, and recovery is unbounded. |
| Write the files of all accounts, then one `syncfs` | Still one SST file, a `MANIFEST` and a compaction for each row. The CPU time stays, and the sync waits for unrelated data. |
| Rewrite all tails at each checkpoint | Up to 256 MiB every 30 s for a few changed rows. |
| **Append new records to a new shared file, and merge the newest files by size** | Chosen. It reuses the backlog chunks and redo that recovery already had. Each record is rewritten a logarithmic number of times, and a tail has as few parts. |

## Deferral

Shared files alone would have left two costs: a standby opened RocksDB for each row, and a restart opened every account with a
tail. Making `applied` lag on closed copies was rejected, because feeds, moves, the archiver and `status` all read it. Instead a closed copy
raises `applied` at once, and its open replays the tail. No caller changed.

The price is that a closed copy's checks of a commit, and of its own files, wait for its next open: at 256 KiB, after 24 hours, at
repeated reads on its owner, or at a takeover. Its sizes in `top --by-size` also lack the tail.

## Eviction

Open copies are in a table that one task on a bulk loop scans every 4 s, and sooner when enough copies have opened to use up a
budget. A use only sets a flag, so recency has the resolution of the scans. Closing needs no flush while the tail is small.
The 30 s timer also released `AUTO_INCREMENT` reservations, and that part stays.

## What went wrong

| Guess or first version | Finding |
|---|---|
| The queue can learn of a flush at the next checkpoint. | Until then, streams read commits from it that retention had removed. Two tests of restores found that. Each flush now releases the tail. |
| The chunks in memory are the newest of a queue. | A part can replace the middle of one. A spill now takes only the chunks after the last one on disk. |
| The collector of pending spaces is harmless. | Its look at each open account counted as a use every 10 minutes, so no account would have reached 24 idle hours. |
| An orderly stop is as fast as before. | It flushes a day's tails instead of 30 seconds'. With four flushes at a time that took 17 to 30 s for 5,000 copies on a busy machine; it now runs 32. |
| A cold open can be made much cheaper here. | Its four thread switches became one. But of about 0.5 ms of CPU time, two thirds are in `DB::OpenForReadOnly`. Only reading SST files without a RocksDB instance would remove that. |
| The store holds most of an idle server's memory. | Of 52 MB of live heap with 5,000 copies it held 15, of which 5 were empty `std::deque`s, now gone. Controllers held 25. A server with 50 copies already has 45 MiB resident. |

## Checks

- `SharedCheckpointTest` in `simulator_test` injects a power loss, a kill, an I/O error and a full disk at each change of the disk
  in a checkpoint. It fails without the sync of the shared file, and without that of its directory. Another test cuts the power during
  waves on 2,500 databases. Random seeds draw the tail's limit and the memory budget, and damage shared files.
- On real processes with 2,500 accounts, checkpoints each second and a budget for 900 open copies, `kill -9` struck all servers eight times
  with one copy and eight times with two. Of 1.2 million acknowledged commits none was lost or repeated, 19,000 were in flight, and `verify`
  passed on every fifth account. No real power was cut.
- `bench/run power-loss` puts each server on an ext4 loop device, and shuts all of them down without a flush while 2,500 databases each have a commit in flight.
  `O_DIRECT` was removed by a preloaded library, since a loop device keeps such writes. With two copies, five power losses lost none of 417,145 acknowledged commits;
  with one copy, four lost none of 436,154. `verify` then passed on all 2,500 accounts. With the syncs disabled, the run fails. etcd and the archive kept their power.
- One server with 25,000 new accounts and one copy was ready 2.2 to 2.4 s after `kill -9`, on a busy machine, with no account open.
  The store took 0.15 s of that. It then had 411 MiB resident.

## Figures

`bench/run density --scale 0.2 --cpus 4 --waves 1 --wave-seconds 35`, so 500 owners and 500 standbys, in three alternating runs at a load average
near 80 on 32 CPUs. The new side includes all other changes since `fa871b1`, among them the archive and cheaper heartbeats, which explain
its idle figures.

| | `fa871b1` | `a8a5ee9` |
|---|---|---|
| Syncs of a wave besides the WAL's | 7,500 in each run | 4 in each run |
| CPU-seconds of a wave's 35 s, owner | 4.36-4.42 | 0.95-0.98 |
| The same on the standby | 4.32-4.44 | 0.63-0.66 |
| Median latency in the wave | 3.5-4.6 ms | 3.1-3.8 ms |
| Idle after a start: CPU | 2.0-2.2% | 1.1-1.5% |
| Idle after a start: resident memory | 53-54 MiB | 62-64 MiB |
| A closed account's first page | 5.9-6.2 ms | 5.7-9.8 ms |
| Ready after `kill -9` | 460-481 ms | 320-409 ms |

The shared checkpoint by itself, at `8a3290d` with 2,500 accounts and one run: 5 syncs besides the WAL's for each wave, and still 6% of a
CPU and 129 MiB when idle. A closed account's page has not become faster; accounts just close far less often.

Beside MariaDB with a semi-synchronous replica, under the same conditions but with two waves 10 s apart. Its redo log had 128 MiB instead of the benchmark's 2 GiB.

| | `a8a5ee9` | MariaDB | Target |
|---|---|---|---|
| CPU-seconds of a wave's 10 s, owner | 0.57-0.62 | 0.39-0.41 | **Missed** |
| The same on the standby | 0.31-0.36 | 0.13-0.16 | **Missed** |
| All syncs of a wave, owner | 388-448 | 534-860 | |
| Median latency in the wave | 2.7-3.0 ms | 3.3-12.9 ms | Met, within the noise |
| A page of an open account | 2.8-3.3 ms | 1.7-1.8 ms | **Missed** |

In a profile of the waves, storage no longer shows: the time goes to connections, statements and sends. No run was on an idle machine.
