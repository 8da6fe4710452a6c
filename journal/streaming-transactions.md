# Staging while a transaction runs

## Problem

[Staging](staged-transactions.md) began at `COMMIT`. An update of a million rows ran, then read its spill file twice, and
only then sent about 280 MB and built the SST files. The commit took about as long as the statement, and a move waited for it.

## What to send

These were compared on paper.

| Option | Verdict |
|---|---|
| Every write in its order, with undo records for rollbacks | Each copy would sort again, and rolled back rows would stay in the history's files. |
| Only the keys above the last one sent, in each table | Two layers of files and no merge, but nothing streams for random keys or secondary indexes. |
| Each spilled run, as a sorted batch | Chosen. The runs are sorted and immutable already, so a background task can read them. |

| How batches become SST files | Verdict |
|---|---|
| One file for each | Their ranges overlap: about 70 files in level 0 for that update, and thousands at the size limit. |
| The owner sends batches of geometrically growing size | 11 to 16 files, and up to a third of the transaction is left for the commit. |
| Every copy merges 64 to 256 MiB of batches at a time | Chosen. There are about as many files as before, and the commit's work is bounded. |

That bound is not small: `COMMIT` still waits 0.3 to 0.9 s for the last group of narrow rows. Sending its last batch takes 8 ms.

| Question | Decision |
|---|---|
| A rollback into a batch | It abandons the whole staging. A list of valid batches would be cheaper, but backups would then contain rolled back rows. Streaming resumes once the write set has doubled, so repeated rollbacks cost linear time. |
| `INSERT IGNORE` undoes its last row | A run is sent only 128 KiB later, or when its statement ends. |
| A key in several batches | My first version showed each batch's change in the change log. `log show` promises net changes in key order, so readers now merge the batches too. Batches grow to 1/64 of the transaction, which keeps their buffers to a few hundred. |
| A move | The hand-over carries the writer's offsets and totals, and the destination continues the same file. A cutover inside a batch starts again, so the fence is retried four times. |
| DDL | It is staged at its commit, when the dropped tables are known. |

A probe first waited for all of the destination's merges. Beside a running update few probes were then fast enough for a
fence. It now waits only for transactions that are committing.

## Statements of 4 to 8 MB

The earlier entry called these 5% slower than in 0.1.0. On 8-CPU virtual machines, 30 statements of 5 MB took 2.7-2.9 s instead
of 1.8-1.9. Each paid for SST files, a flush and an ingestion.

| Change | Seconds, three loads in one run | 0.1.0 on that machine |
|---|---|---|
| An unspilled commit writes to the memtable | 2.19; 2.03; 1.98 | 2.04; 1.84; 1.92 |
| It also does not wait 15 ms for its fragment file's sync (two runs of two) | 1.90; 1.71; 1.92; 1.68 | 1.95; 1.87; 2.08; 1.84 |

## Gain

One run of `bench/large_commits.py` on an idle machine with 32 CPUs, with a temporary switch:

| Seconds | Staging at `COMMIT` | Streaming |
|---|---|---|
| Update of a million rows | 5.81 | 4.13 |
| A transaction of 800,000 inserts | 4.51 | 3.86 |

On three machines with 8 CPUs, the update took 9.0-9.4 s before and 4.8-6.0 s after, with other changes in between.

## Pacing

The configured rate was a floor. It is now only the initial rate, which can fall to an eighth. If the neighbours stay slow
there, their baseline rises, since the import is not the cause.

I also paced each fragment, and took that back. In the first two rows, two small machines ran each setting for 30 s without moves:

| Load | Neighbours' p99, ms: paced | Unpaced | Cycles: paced | Unpaced |
|---|---|---|---|---|
| Update of a million rows | 10.3; 5.7 | 7.6; 6.7 | 4; 3 | 4; 3 |
| 60 MB row | 16.5; 12.3 | 12.7; 15.8 | 11; 9 | 14; 16 |
| The same for 20 s with [bounded reads](small-writes.md#neighbours); unpaced also with the ingestion's fix | 3.5; 3.4 | 3.6 | 6; 6 | 15 |

The neighbours were waiting for a CPU, not for the disk, and a paced transaction holds its locks longer. Commit `18f0ac1` has that version.

## Checks

The unit tests fail for each of three planted defects: a merge that prefers the older batch, a savepoint's rollback that keeps its batches,
and a new owner that abandons a carried staging. Of 300 simulator seeds, 147 streamed a batch, 123 abandoned one, and 3 continued a staging after a move.
