# Staging large transactions

## Problem

A spilled commit held the account's commit order while it was streamed, written to the change logs
and ingested. A large row was one WAL entry and one message on a link that all accounts share. An
insert into another table waited 3.6 s beside an update of a million rows, and 2 s beside a 60 MB row.

## How fragments travel

| Option | Verdict |
|---|---|
| A second channel beside the log, with its own acknowledgements | Catch-up, checkpoints, log comparison and snapshots would each need a second case. |
| Fragments as records with sequences of their own and no effect | Chosen. Nothing in `cluster/` changed. |

The chosen form has one difficulty: an abandoned fragment is part of the chain of hashes, and its
data must go. So a fragment's hash covers only the hash of its payload. The payload lives in one file
for each transaction, and a stub of 120 bytes keeps the chain whole. The commit refers to that file
instead of copying it into the change log, so no byte is written again at the commit.

Staging starts at `COMMIT`, not while statements run. Only then are the net changes known and sorted,
savepoints need no records, and a rollback costs nothing. The transaction's own commit still takes
time in proportion to its size. A new owner starts an interrupted staging again.

## How the engine shows the commit

| Option | Verdict |
|---|---|
| Flush and ingest while the account's commits wait | An ingestion took 9-30 ms, and 59-96 ms with a 60 MB row, because RocksDB reads each file's first and last block. |
| Read the prepared files as a further layer | `SstFileReader` hides deletions. |
| Publish at once; only reads of the written key ranges wait for the ingestion | Chosen. |

## Results

`bench/large_commits.py`, two copies on one machine with 32 cores, three alternating runs. Each cell
is the median and the range. The statements of an import are about 1, 3, 5 or 9 MB; narrow rows have
100 bytes, and wide ones 10 kB. "After" includes the page cache change below.

| Load | Longest small write before, ms | After | Duration before, s | After |
|---|---|---|---|---|
| Update of a million rows | 3620 (3459-3839) | 10 (9-12) | 7.71 (7.60-8.05) | 6.61 (6.37-6.61) |
| Three writes of a 60 MB row | 1967 (1956-3032) | 10 (10-13) | 7.21 (7.08-9.13) | 4.50 (4.48-4.65) |
| Narrow, 1 MB (not staged) | 174 (169-183) | 93 (91-111) | 3.27 (3.08-3.42) | 3.10 (2.78-3.11) |
| Narrow, 3 MB | 60 (60-61) | 7 (6-8) | 3.51 (3.34-3.60) | 3.45 (3.33-3.68) |
| Narrow, 9 MB | 162 (151-187) | 9 (7-9) | 3.03 (3.00-3.83) | 3.18 (3.15-3.37) |
| Wide, 3 MB (not staged) | 23 (20-30) | 23 (17-24) | 1.64 (1.60-1.67) | 1.63 (1.63-1.76) |
| Wide, 5 MB | 38 (31-39) | 10 (8-12) | 1.78 (1.76-1.80) | 1.88 (1.85-1.89) |

Transactions just above the threshold are about 5% slower: they sync their fragment file and their
SST files before they commit. Syncing fragments at each 1 MiB instead of each 4 MiB showed no gain on a
busy machine, and was dropped. The small writes' p99 beside the update rose from 1.7 to 4.9 ms, since
they now run beside its fragments.

## Large values

After staging, an insert into another table still waited 80-240 ms once for each commit of a 60 MB
row. My first guess was the ingestion. It was the insert's lookup of the end of its own table: the
ingestion had dropped the cached page, and an iterator reads one block of every level 0 file, here the
one with the row. Ingestion now keeps the pages outside its key ranges. Two further changes avoid that
block after a cold start: a large value gets a block of its own, and its file records its key range. A
test shows that the block is not read; their gain was not timed alone. An ingestion still empties the
account's row cache.

## Pacing

Imports beside other writers had a fixed 32 MiB/s. That rate is now a floor. It rises by an eighth
each 50 ms while the other accounts' longest commit stays within twice its baseline, and otherwise
falls by a quarter. In three alternating runs of `bench/run bulk-load` on an 8-core virtual machine,
the import went from 25.4 MB/s (20.5-26.2) to 28.3 (25.1-28.6), and the neighbours' p99 from 8.7 ms
(7.8-15) to 6.9 (6.8-10.1). The ranges overlap, and a faster machine was not measured.

These trials are single runs of `bench/run heavy-account` with ten moves, on an 8-core virtual machine.

| Trial | Small writes' stall | Cost | Verdict |
|---|---|---|---|
| Stage from 512 KiB instead of 4 MiB | Beside an import, median 22 to 5.6 ms | DDL took 11.6 s instead of 4.3 | Dropped |
| DDL batches of 256 KiB instead of 1 MiB | Beside DDL, median 38 to 13 ms | None measured | Kept |
| A move's throttle queues small commits apart from large ones | Beside DDL, worst 668 to 32 ms, with the smaller batches | | Kept |

## Checks

The simulator cuts the power at each disk change of a staged transaction, on the owner, the standby,
both, and both sides of a move. It finds a missing sync of the fragment file at seed 2, and a read past
a pending ingestion at seed 15. The fault test with `--stage-all` passed 16 faults with 7,629
acknowledged writes.

## Verification beside retention

One of seven completed runs of `bench/run heavy-account`, with change logs limited to 256 MiB, ended
with `verify` failing on the standby with "retention has removed the commit", for the sequence at which
the owner was verified. Each copy pins its history for its own replay. The hashes are compared in a
later request, and by then retention could have removed that commit from the copy that was ahead.

| Option | Verdict |
|---|---|
| Hold a pin across requests | Needs a lease for a client that disappears, and exceeds the size limit for longer. |
| Repeat the verification | Scans everything again and has the same race. |
| Compare at the standby's applied commit if the earlier one is removed | Chosen. A hash covers all earlier commits, and the reported coverage is unchanged. |

If the owner has removed that commit too, the error is transient and the verification starts again. A
test reproduces the failure by delaying the comparison in a proxy. The benchmark was not run again.

## Small writes beside heavy loads

T12 asks for a stall p99 of at most 50 ms and none over 250 ms. **The p99 is missed** beside all loads
but dumps and temporary tables. No stall exceeded 250 ms in the completed runs, no client saw an error, and
no standby removal was counted.

These are single runs of `3cf791a`, with three servers, etcd and the clients on one 8-core virtual
machine and one disk. Each load had 50 moves, so its p99 is its worst. The mix is four runs of 12 moves.
Without moves, a stall is the longest write in one second. MariaDB ran earlier on the same kind of machine.

| Stall beside, ms: median / worst | With moves | Without | MariaDB, without | Neighbours' p99: with moves / without the load |
|---|---|---|---|---|
| Import | 31 / 61 | 25 / 59 | 26 / 415 | 8.8 / 2.7 |
| Update of a million rows | 17 / 67 | 10 / 28 | 10 / 2,327 | 9.2 / 5.5 |
| 60 MB row | 40 / 159 | 18 / 68 | 1,732 / 3,060 | 22 / 10 |
| DDL | 20 / 52 | 12 / 23 | 19 / 53 | 8.1 / 10 |
| Dump | 12 / 30 | 6 / 14 | 8 / 15 | 7.4 / 2.7 |
| Temporary table | 9 / 36 | 5 / 7 | 15 / 34 | 5.4 / 2.7 |
| Random mix | 25–68 / 220 | 13–27 / 139 | 31 / 3,525 | 7.7–24 / 1.4–12 |

Neighbours' p99 more than doubled beside most loads, which **misses T7**. Three longer runs of the mix
did not complete, and one `verify` gave an error; the adjacent sections describe both.

```sh
bench/run heavy-account --repeats 1 --scale 0.1 --seconds 60 --moves 200 --cpus 8 --set threads=3
# The mix: --heavy-loads mix --seconds 20 --moves 12
```

## Open findings

- The stalls of 126-220 ms with moves all occurred in runs with the 60 MB row. I suspect the first read
  of its block on the new owner, but did not confirm it.
- Three runs of the mix with 60 or 100 moves ended early, with a move refused for lack of disk space.
  The disk had 24 GiB free, of which a copy leaves 17, and in the one run that I watched the servers
  used 7 to 8. Their small writes saw no error, but their stalls were not reported.

## Changes taken from earlier traces

Traces on an unmerged branch found three waits of small writes, which are now avoided. Their gain was **not measured** on this code.

| Wait | Change |
|---|---|
| 330 to 1,000 ms for a flush, beside an import of wide rows | Commits under 16 KiB wait only at three times `account_flush_size`. |
| 40 to 60 ms while an event loop closed the files of a dump that had outlasted a move | A bulk thread releases the last reference to a flushed state. |
| 5 ms at a time behind one read of a 60 MB row | A system call copies at most 256 KiB. |
