# The storage engine

## Problem

A server holds thousands of mostly idle databases, and has to snapshot and move one account without
touching the others. It should also be several times faster than InnoDB, on many small accounts and
on one hot one.

## Starting point: prototypes

These figures come from in-process prototypes that preceded this code (8 noisy AMD EPYC vCPUs, 2,500
databases under Zipf traffic, durable commits; differences below 1.5x are noise). They were not
repeated here.

| Design | Thousand commits/s | One hot database | Why it lost |
|---|---|---|---|
| RocksDB `TransactionDB`, with `Prepare` | 74 | 60 | 87 µs of CPU per commit |
| SQLite, committing after the log's sync | 18 | 0.8 | One writer per database |
| SQLite on a custom VFS with page deltas | 275 | 107 | Serial commits; a 513 MB update took 1 GB of memory |
| One shared RocksDB instance | 112-115 | 119 | No cheap snapshot of one account; shared stalls |
| LMDB per database | 200-256 | 87-91 | 1.3 GB resident; a snapshot is a copy |
| **RocksDB per account, WAL off** | 265-371 (Debian's build: 190-198) | 129-196 (62-117) | |

One instance per account won because a snapshot is a set of hard links and a closed account costs
nothing. Its weak points were in the same measurements: the memtable's skip list took 42% of the
CPU, a point read 6 µs, a 100-row scan of the hottest database 208-409 µs, a cold open 5 syncs, and
a write stall blocked the applying thread.

## Decision: keep RocksDB's files, replace its memtable

All five weak points lie in RocksDB's write path or follow from it. Its memtable holds one skip list
node per *version*, so every update searches the list, and a scan steps over every version of a hot
row. The engine therefore has its own memtable, with one node per *key* and a hash index, and hands
RocksDB only finished SST files.

That also removed mechanisms that the first design needed:

- Sequenced commits go into the memtable at once, above the visible sequence. Early lock release
  needs no second overlay, and applying a commit is one atomic store.
- A flush is exact at a chosen sequence, with the caller's metadata, so commits write no position or
  checksum keys.
- RocksDB is opened read-only, without syncs, until the first flush.
- A spilled transaction takes the same path as a flush.
- No call waits for a RocksDB thread, which lets the simulator run it on one thread.

Microseconds, lowest to highest of three runs of `bench/engine/engine_benchmark.cpp` on a shared machine. The
first two columns are from the same runs, before the range cache existed, with 5,000 scans per case.

| | RocksDB alone | Own memtable and row cache | Plus range cache | RocksDB in those runs |
|---|---|---|---|---|
| Update, Zipf | 4.1-6.2 | 0.9-1.4 | 1.3-2.0 | 7.6-8.4 |
| Point read, flushed, uniform | 4.5-7.0 | 0.7-1.2 | 1.1-1.3 | 4.9-7.8 |
| Point read, updated, Zipf | 3.6-4.1 | 0.3-0.4 | 0.3-0.5 | 4.5-7.9 |
| Scan, flushed, uniform | 32-59 | 32-66 | 6.9-8.3 | 35-59 |
| Scan, updated, Zipf | 318-387 | 32-39 | 14-23 | 448-592 |
| Flush of 500,000 inserts | 602,000-638,000 | 655,000-966,000 | 592,000-809,000 | 517,000-635,000 |

**Wrong guess:** that reusing iterators would make scans of flushed data fast. It gained nothing
measurable on 100 rows (fourth row): the cost is about 0.3 µs per key inside RocksDB's iterator
stack, not its creation. Hence the range cache, which keeps what a scan has decoded. It has a price.
With the fills included, 20,000 uniform scans of a cold cache averaged 39 µs, no better than without
it, and each flush empties an account's pages.

Two smaller experiments, on a machine with a load average of 20-35, alternating builds:

- **Pinning index and filter partitions.** A read that misses the row cache is 14-15% of the
  standard server's CPU time in a short run. With three level 0 files above the base file, it took
  10.8-16.2 µs unpinned, 9.7-10.8 µs with level 0 pinned, 8.8-13.2 µs with everything pinned and
  6.7-11.8 µs unpartitioned. Level 0 is now pinned. The other two make memory grow with the account,
  for a gain that this noise cannot confirm.
- **Prefetching two nodes ahead in memtable scans** made them slower in all three pairs of runs
  (20-31 µs against 11-19 µs) and was dropped.

Every auto-increment insert first looks up a key that cannot exist, which was 11% of the server's CPU
time in a bulk load. A lookup that misses now caches the end of its table as a page, and later ones
stop there: 0.4-0.6 µs, against 0.9-1.1 µs for RocksDB alone with two files.

Not tried: a custom `MemTableRep`, because RocksDB's iterator would still see every version; a
B+ tree memtable, which should speed up scans of updated rows, where a profile shows mostly cache
misses on skip list nodes and keys.

## The engine beside RocksDB alone

Microseconds per operation, lowest to highest of three runs of
`build/tenantdb-engine-benchmark DIRECTORY`: one thread, 500,000 rows of 192 bytes, all in memory,
Debian's RocksDB 7.8.3, on a shared AMD EPYC virtual machine under other load. "Updated" is after
200,000 Zipf-distributed updates that have not been flushed.

| | Engine | RocksDB alone |
|---|---|---|
| Insert | 1.2-1.6 | 1.8-2.2 |
| Update, Zipf | 1.0-2.0 | 5.1-6.9 |
| Point read, uniform | 1.0-1.7 | 5.0-5.4 |
| Point read, Zipf, updated | 0.3-0.5 | 5.7-9.8 |
| Point read beyond the last row | 0.4-0.6 | 0.9-1.1 |
| 100-row scan, uniform | 6.4-9.8 | 36-45 |
| 100-row scan, uniform, updated | 22-27 | 71-91 |
| 100-row scan, Zipf, updated | 13-30 | 676-738 |
| First point read of a row, which fills the caches | 7.8-13 | 4.9-5.5 |
| First scan of 100 rows, likewise | 68-107 | 36-66 |
| Flush of 500,000 rows | 654,000-853,000 | 402,000-590,000 |

The last three rows are the price of the design: data that is read only once is up to twice as slow
as with RocksDB alone, and flushes are slower.

## RocksDB 7.8.3 faults met on the way

Using RocksDB through ingestion and cache-only reads reaches paths that are less travelled. A
randomized comparison with `std::map` (`tests/unit/engine`) found the first two, and the simulated
disk (`tests/simulator/tests/engine_fault_test.cpp`) the rest. The causes are inferred from logs,
backtraces and which change made the failure go away; RocksDB's source was not stepped through.

| Symptom | Cause | Guard |
|---|---|---|
| Cache-only scans silently skipped keys, in 12 of 16 seeds | With range tombstones enabled, the merging iterator loses a child's `Incomplete` status | Interactive scans set `ignore_range_deletions`; they never read a dropped space |
| The first compaction **deleted live keys** | The first ingested file gets sequence number 0, and a snapshot at 0 makes its keys look hidden | Hold a snapshot during ingestion, which forces a higher number |
| After a power loss, `CURRENT` named a missing `MANIFEST` | No directory sync between creating one and renaming the other | The file system adapter adds it |
| The `MANIFEST` named a missing SST file | After a failed `MANIFEST` sync, ingestion deletes the file, but the record survives | The first I/O error makes the instance read-only, in the adapter |
| A flush succeeded and **lost keys**, once in 2,979 seeds | Ingestion ignores a failed read of the file's first key | The same, and reads compare the adapter's error count |
| An assertion failed | Ingestion dereferences an invalid iterator after a failed read | Such a read stops the process with a clear message |
| An assertion failed, once in 4,000 whole-server seeds | A compaction's output has no keys, and writing it fails | The adapter withholds that error; the compaction fails at the `MANIFEST` instead |

With the first six guards, 9,006 seeds of the disk fault test passed.
