# Dropped tables and level 0

## Problem

A dropped table of 900 MB stayed on disk, and a move of the remaining 60 KB copied all of it. RocksDB 7.8 gives
range tombstones no weight when it picks compactions. Level 0 also had no bound: a 3.5 GB import left 71 files,
and a snapshot waited up to 30 s for a compaction that might not end.

## Reclaiming space

| Option | Verdict |
|---|---|
| `DeleteFilesInRange` | Instant, but it ignores snapshots and level 0, and the ranges would have to survive restarts and moves. |
| `CompactRange` | It blocks on RocksDB's own condition variable, which stops the simulator's only thread. |
| Compact after every drop | A temporary table of one row would rewrite 64 MB or more. |
| **Compare the files with the live size** | Chosen. The account knows its live bytes exactly, and each file its entries. It needs no stored state, and also covers large deletes. `CompactFiles` runs on the caller's thread. |

The 900 MB now become 0. Two guesses were wrong. A file with tombstones for half of its entries was not
recognized, although that is exactly what a compaction under an old snapshot leaves. And an idle account closed
right after its flush, which cancelled the compaction.

A move that starts before the compaction has ended still copies the dead files. Waiting would read them too.

## Bounding level 0

Every flush holds the empty key, so four small flushes made RocksDB rewrite most of the next level. In back-to-back
moves that never ended before the next snapshot. Merging them within level 0 costs only their own size.

Two mistakes showed in measurements. Without a minimum size, both rules doubled the compactions of small busy
accounts (94 to 164-197 in 14 s, and 10% to 17% of the CPU). And while a new copy did not compact until its first
flush, the stall of back-to-back moves rose from 9-31 ms to 104-199 ms within 20 moves.

Backpressure by the number of files would punish a small account whose checkpoints add files while two large
accounts hold both compaction slots. So only files of 1 MiB or more count, and the delay is proportional to each
commit's size. Replicas are not slowed, since that would lengthen a failover.

## Not done

RocksDB rewrites a file that was ingested straight into the last level once a later snapshot exists (this is [now deferred](copy-phases.md#files-that-were-written-twice)), only to
zero its sequence numbers. Giving the empty key a file of its own would let sequential imports skip level 0,
but for that reason would still write them twice. It was not measured.
