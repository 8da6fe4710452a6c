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
