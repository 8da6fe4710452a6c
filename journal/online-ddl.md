# Online DDL

## Problem

Customers run `ALTER TABLE` on live sites, usually from a plugin's upgrade script. The statement must be
atomic with the change log and use bounded memory. It also runs inside an account whose commits are one
ordered stream, which the standby and any move follow.

## What needs no copy

A row stores its fields by a number that a column keeps for life, and values and keys do not depend on
a type's width. So adding, dropping, reordering and widening columns changes only the catalog. Adding a
column to a 1 GB table took 2 to 4 ms in each of four runs.

That exposed a fault in the change log. A row was decoded with the definition that had written it, so a
row deleted after an `ALTER` showed the table's old name and its dropped columns. Each definition now
records the sequence after which it applies, and the decoder selects by the commit's sequence.

## Copies: one commit or many

The table has 1,000,000 rows of 1 KB. During each statement, three sessions ran one statement every
10 ms: a read of the table, a write to it, and a write to another table of the account. Figures are
single runs with one copy, on a shared 32-core machine at a load average of 23 to 37, so the durations
are rough. The stalls differ by far more than the noise.

| | Time | Slowest read | Slowest write elsewhere | Peak memory |
|---|---|---|---|---|
| Copy, one spilled commit | 44.8 s | 23.69 s | 18.89 s | 806 MiB |
| Copy, commits of 1 MiB | 30.9 s | < 0.01 s | 0.05 s | 1,085 MiB |
| New index, one spilled commit | 5.5 s | 1.37 s | 0.90 s | 721 MiB |
| New index, commits of 1 MiB | 10.5 s | 0.01 s | 0.02 s | 1,079 MiB |

The first version (commit `12c5582`) followed the starting design: write everything into one
transaction that spills to disk. It is atomic for free, and the expectation was that only the table's
writers would wait. That was wrong. Commits apply in order, so the whole account waited while 1 GB went
through the WAL, and readers waited too, because the catalog changes in that same commit.

Now the new spaces are filled in small commits. They are invisible because no definition names them,
and the last commit only swaps the definition. The price:

- An index build takes twice as long, probably because each batch waits for its own sync. That was not
  profiled. Bounded stalls for the rest of the account are worth more.
- A crash leaves spaces that nothing names. They are listed in the catalog by the commit that creates
  them, which also makes their identifiers durable, and the table's next DDL statement drops them.
- Each batch reserved `AUTO_INCREMENT` values in doubling blocks, so a new counter column had gaps: row
  2,000 got 3,743. Copies now take one value at a time.

## Is the memory bounded?

Peak memory first seemed to grow with the table: with the block and row caches cut to 48 MiB, an index
build peaked at 252 MiB for 100 MB of rows and at 889 MiB for 1 GB. With jemalloc told to return freed
pages at once, the 1 GB figures were 125 MiB for the import, 389 MiB for the index and 330 MiB for the
copy. Most of the growth was therefore the allocator's delay. The rest fits the 256 MiB range cache, which was
left at its default.

Measured again at `40a5364`, where free pages go back only after 20 to 25 s. Single runs, one copy, files
on tmpfs, load average 45 to 92; the figures are the peak resident MiB during each statement. Sums of the
columns were equal before and after the copy, and `verify` passed, except that it was not reached at 4 GB.

| Block and row caches | Rows | Import | `CREATE INDEX` | `MODIFY` |
|---|---|---|---|---|
| 512 MiB each (default) | 1 GB | 270 | 1,308 | 1,571 |
| | 4 GB | 395 | 2,116 | 1,477 |
| 32 and 16 MiB | 1 GB | 226 | 841 | 888 |
| | 3 GB | 300 | 1,036 | 788 |

Memory does not follow the table's size, but the bound is high: at 1 GB the peak exceeds the table. The
index build's peak still rose with the size, and what the 550 to 800 MiB beyond the caches consist of
was not profiled. In the 4 GB run, `COUNT(DISTINCT body)` then failed with error 1114, the limit of the
account's transaction memory; at 1 GB it took 18 s.

## Writers during an index build

With batches, the table's own writers still waited 10.5 s for an index. Three designs were considered,
and only the last was built:

- Publish a write-only index that statements maintain while it is filled. Every write path would have
  to tolerate missing entries, and a crash would leave a half-built index in the catalog.
- Replay the change log. SQL has no access to it, and it trails the commits that hold no lock any more.
- Let commits report their changes of one space to a watcher in memory. A crash loses the
  watcher together with the statement, so nothing needs recovery. Other commits pay one atomic load.

Each batch reads the next rows from a snapshot, and replays the reported changes on the rows already
read. Replay is idempotent, because the snapshot may contain them. The slowest write to the table fell
from 10.51 s to 0.03 s, and the build took 8.7 s (load average 55). With replay removed from all batches
but the last ones, `test_index_is_built_beside_writers` fails, as it should.

A table's locks used to be taken space first, so that a session under `LOCK TABLES` could always get the
name. An online build holds the name while writers run, which reverses the order. A trial with
`LOCK TABLES … WRITE` and `ALTER` beside a build ended in a deadlock, so the build also holds the table's
metadata lock, and `LOCK TABLES` waits for it.

## Continuing after a move

A move restarted the statement from its first row, so a table that takes longer to copy than the time between two moves never finished.

**Invariant.** The pending spaces reflect the source's rows before `next_key` as of the stored sequence or a later one. A statement
takes them over only if it has the same text, start time and table version, and only after it has read the change log since that sequence.

- Each batch stores its progress in one more pending space. A catalog entry would have invalidated the account's cached plans for each batch,
  and earlier releases drop the space with the others.
- An index build beside writers replays the logged changes like a watcher's. Commits report to the watcher out of order, so the
  stored sequence lies before the first commit that has yet to report.
- A copy or a unique index starts again if a row before `next_key` has changed. Repairing a copy would need each row's conversion, warnings and generated id again.
  The move therefore reserves the statement's lock, and the waiting writers stay behind it. Before, they were let through, since they would have waited for a second copy.
- The progress includes the warnings, the row counts and the number of random values drawn. The restarted statement has the same seed, and would otherwise
  repeat the values of `DEFAULT (RAND())`.
- The interrupted batch had advanced the new `AUTO_INCREMENT` counter, which the move carried: the first test had a gap after row 5,181. The counter is now reloaded.

A failover still starts again, since the repeated statement has another start time.

## Tables that foreign keys link

For 10 s, three sessions altered a parent and a child table at random while four wrote to both, and 325
of 1,912 DDL statements ended with error 1213. Each side locked the other's catalog entries after its own.

| Option | Judgement |
|---|---|
| Repeat the statement after a deadlock | Repeats a copy of any size; not built |
| One lock per database | Serializes unrelated tables; not built |
| Lock the linked names in order, taking the links from the catalog cache | A concurrent `ADD FOREIGN KEY` makes the set stale; not built |
| Lock them in order, read the links under those locks, and start again if the set grew | Chosen |

With five DDL sessions and four writers, the order alone left no failure in 1,700 DDL statements, but 25
of 1,600 writes got error 1213. An `UPDATE` of the parent locked every child table, and so waited behind
an alteration that waited for a child's writer, which waited for the parent's row. An update that
changes no indexed column now leaves the children alone, and the same load had no failure. The price is
that a long alteration of one child delays DDL on its siblings.

## Not built

Unique indexes and copies still make the table's writers wait, as MariaDB's `ALGORITHM=COPY` does. Rows
from different snapshots can show a duplicate that never existed, so both would need to defer conflicts
until the end.
