# Query planner and executor

## Problem

Applications were tuned against MariaDB's optimizer, so a query that it answers from an index must
not become a scan. Nobody runs `ANALYZE` on a million databases, and statistics that are stored would
be written, logged and moved. One thread serves many tenants, so no query may hold it.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Execution model | Rows are pushed through nested calls, with operator state on the fiber's stack | Iterators: an object tree per execution. Vectors of rows: nothing to gain for queries that touch ten rows. |
| Statistics | Exact row counts, range estimates from the engine, and 16 sampled keys per index; all in memory | Stored histograms |
| Semi-joins | The subquery's values become index ranges, or each row probes the subquery until that has cost as much as materializing it | Pulling the subquery's tables into the join, which needs duplicate elimination in the join order search |
| Conditions that chose an index | Tested again on each row, except whole-column equalities | Trusting every range: one wrong bound would be a wrong answer instead of a slow one |
| Large sorts | The write set of a private transaction, which already spills sorted runs | A second external merge sort |

These were compared on paper; only the chosen ones were built.

## Measurements

`bench/wordpress.py` runs the 111 distinct queries that WordPress sent, on 100,000 posts. Other jobs
kept the machine busy, so single figures vary by up to a factor of two.

| Version | Total, tenantdb / MariaDB | Worst query |
|---|---|---|
| With the first two changes below | 3.4 s / 7.1 s | 2.6 times MariaDB's time |
| With index intersection and cheaper scans | 3.8 s / 7.5 s | 2.1 times (41 ms / 20 ms) |
| With up to 16 MiB of a scan cached, instead of 2 MiB | 3.7 s / 7.7 s | 1.7 times (0.40 ms / 0.23 ms); that scan 1.4 times |
| Three later runs with the same plans, at load averages of 80 to 135, data in memory | 2.9 s / 26.4 s, 2.7 s / 14.2 s, 2.5 s / 13.5 s | 1.8 times (0.66 ms / 0.37 ms), 1.2 times (70 ms / 58 ms), 1.1 times (0.70 ms / 0.65 ms) |

In those three runs the worst query was a different one each time, so no plan was changed.

Each change by itself, in one process, on a similar site:

| Change | Query | Before | After |
|---|---|---|---|
| `GROUP BY` of a primary key without aggregates keeps the index order | Newest posts outside a category | 100 ms (MariaDB 3.0 ms) | 0.044 ms |
| Equalities that the key answers are not tested again | Count of 95,000 index entries, for the home page | 48 ms | 36 ms; within the noise, though comparisons had been a quarter of the profile |
| Conditions tested on index entries; correlated results cached | | Not measured by themselves | |
| Index intersection, measured only together with the next two | Posts of the only author | 159 ms (MariaDB 62 ms) | 117 ms (MariaDB 77 ms), over the network |
| Fields skipped in one loop; pages filled with one copy | Scan of 100,000 comments | 68, 62, 83 ms | 36, 50, 43 ms |
| | Scan of 100,000 posts of 1.5 KB | 140, 130, 148 ms | 131, 98, 106 ms |
| Entries prefetched four ahead | Scan of 100,000 comments | 52, 32, 52 ms | 23, 31, 38 ms |

A scan of wide rows remains slower than InnoDB's, which took 31 to 46 ms for those posts. A quarter
of our time copies rows out of RocksDB's blocks, and most of the rest is RocksDB's work per block.

## Grouping and DISTINCT on disk

Both failed with error 1037 at the memory limit. Now the hash table stops growing at a quarter of it.
Rows of keys in the table are still handled there; the others go to the store that large sorts use, and
are aggregated one group at a time and merged in key order. Spilling partial aggregates instead would
write less, but every accumulator would need a stored form and a merge. `DISTINCT` sorts its surviving
rows by arrival again, because an index may have supplied the `ORDER BY`.

With the threshold temporarily set to one key, 61,320 generated statements showed no difference from
MariaDB. The speed of the spilled path was not measured.

## Statements that were hundreds of times slower

A comparison of 242 untuned statements with MariaDB found missing rules. The first ratio is `fa871b1`'s, at 50,000 posts. The second is one
run at 15,000 posts on an overloaded machine. The two show which scans are gone, and are no measurement of a gain.

| Statement | Rule | Before | After |
|---|---|---|---|
| A join on a key with one frequent value in the middle of its index; a recursive join on `parent_id` | Rows per key | 5,951; 753 | 0.4; 0.4 |
| `HAVING` on a group key; a filter on a window's partition | Pushdown | 812; 588 | 0.5; 0.4 |
| `OR` in a join; twelve disjuncts | Unions for each outer row, and of 64 | 428; 117 | 0.3; 0.4 |
| `1 = 0 OR …`; `NOT flag`; `NOT IN` | Constant disjuncts and negations | 411; 63; 57 | 0.6; 0.3; 0.2 |
| `COUNT(DISTINCT key)` | Skip scan | 188 | 1.9 |
| `DISTINCT` over a join; `LEFT JOIN … IS NULL` | Stop at the first match | 162; 71 | 0.3; 0.5 |

The two joins need opposite corrections. Keys from the index's ends missed a frequent key in the first, and overweighted the frequent `0` in the second.
Sampling rows alone would see only that `0`. So the estimate is the rows divided by the distinct keys, with frequent keys counted apart.

Plans are cached with parameters in place of literals, so constants cannot be folded when a statement is analyzed. A constant disjunct is a leaf of the predicate instead.
Unions for each outer row and the early exits apply only to plain reads, so locking statements lock what they did.

A second set of rules removed the remaining cliffs among the queries. Both ratios are single runs at 15,000 posts on a busy machine.

| Statement | Rule | Before | After |
|---|---|---|---|
| An order that follows a one-row table | Such tables are constants for the order | 158 | 1.0 |
| `COUNT(*)` of a MyISAM table | The stored count | 109 | 0.9 |
| `MIN` and `MAX` for each group; the newest row of each group | A skip scan that also reads each group's last entry | 91; 24 | 2.1; 0.9 |
| `EXISTS` with two correlations; `(a, b) IN (SELECT …)` | The subquery's rows become index ranges | 54; 25 | 0.5; 0.6 |
| 14 outer joins, ordered by an unindexed column | Sort before joining | 21 | 0.3 |
| A join condition under `OR` | Factoring alone | 28 | 7.8 |
| That one, and three more joins whose selective filter has no index | Column samples | 7.8; 7.2; 4.2; 3.9 | 0.4; 0.4; 0.5; 0.4 |

The stored count is that of the newest commit. It is also the snapshot's if no later commit has changed it, so each space remembers the sequence of the last one that did.
That needs no stored format: after a restart it is the checkpoint's sequence.

Every unindexed filter was assumed to keep half of the rows, which made a scan of the largest table look cheapest. Fixed factors for each operator would
have fixed these four, and broken `post_status = 'publish'`. A sample costs about 128 seeks once, so only joins that are estimated at over 1 ms take one.

`ADD COLUMN … DEFAULT CURRENT_TIMESTAMP` stores its time as the value of absent fields, and no longer copies. A `VIRTUAL` column still does: the change log and the
binlog promise complete row images, and their readers cannot evaluate expressions.

`INSERT … SELECT` into a table with three indexes takes 1.7 times MariaDB's time. Its profile is flat: 19% in the write set, 14% in unique checks
(half of that in the filters of spilled runs), 11% in the lock table and 21% in building table files. Matching MariaDB needs a bulk path without row locks.

An independent check wrote 49 statements without seeing these rules. On a busy machine their geometric mean was 0.43 at two scales, with equal rows, and one exceeded 3: a correlated
`tag IN (5, 9) AND post = p.id` (3.3 and 3.7). It made a point read for each value and outer row. A plain read now scans from the first range to the last, if the key is
estimated to have at most four entries for each range, and returns to seeks after skipping that many. Locking reads are unchanged, because they would lock the
skipped entries. These are the server's CPU milliseconds for 30,000 outer rows with three tags each, the least of six runs on a busy machine.

| Subquery | Seeks | One scan |
|---|---|---|
| `EXISTS` with two values | 32 | 28 |
| `COUNT(*)` with two values; with eight | 52; 172 | 32; 78 |
| Four values in a non-unique index; its first run after a restart | 91; 557 | 49; 199 |
| Two values of a key with 100 entries, which keeps its seeks | 29 | 29 |

The independent statement and its tables were not kept, so its 3.7 was not measured again. These variants took 0.7 to 2.5 times MariaDB's time before the change.

A dump of 500 tables had become nine times as slow as MariaDB's with the arrival of triggers. `mariadb-dump` asks for each table's triggers, and each answer decoded
every table. It now reads the catalog's trigger names, and then only the selected tables. The server's CPU time fell from 7.7 s to 0.17 s, and the ratio to 0.39.

Statistics are still sampled again after a move. The samples are a function of the rows, so they differ only if those have changed.

## What stays slower

One run of the 242 statements at scale 2, at a load average of about 100, had equal results and a geometric mean of 0.52. These exceeded three times MariaDB's time,
apart from the dump above and the exempt `RENAME`.

| Statement | Ratio | Bottleneck | Tried |
|---|---|---|---|
| `ADD COLUMN … VIRTUAL` | 53 | It copies the table. | Designed, not built; see below |
| `DELETE` of 200 rows with a `FULLTEXT` index | 18; 9.5 in a second run | It deletes each word's entry at once. | Nothing |
| `DELETE` of posts and their meta rows | 4.2 | 30% write set, 21% key locks | The B-tree below |
| `INSERT … SELECT`; the worst `LOAD DATA` (all seven: 2.4) | 3.6; 3.5 | 26% key locks, 18% write set, 25% building and compacting files | The same |
| The top 25 of 40,000 rows by an unindexed column | 4.0; 2.9 and 2.4 in later runs | Not profiled | Nothing |

Queries could compute an added `VIRTUAL` column, as they do one that depends on the time zone. But an older row's before image would lack the value, and the change log promises complete
images. `log show` and the binlog decode rows without a session or a transaction manager, which the binder needs. So this first needs an evaluator without those. `CHECK TABLE`,
`CHECKSUM TABLE`, `OLD` in triggers and a later index on the column also read the stored value.

Most of the key locks' time is cache misses in a `std::map`. `65343330` replaced it with a B-tree that holds each key's first 16 bytes. That cut their share of a
200,000-row copy from 26% to 17%, but raised their share of a one-row transaction from 4.0% to 4.8%, under the account's spin lock. It was reverted.
Earlier escalation would remove that time, but would lock more rows.

## Checking

Random joins, outer joins, subqueries and groupings over random indexes were first compared with
MariaDB 10.11. Seven of 56 generated databases showed a difference, in queries such as
`WHERE c = 0.5` on an indexed integer column, for which MariaDB returned rows. With SQLite as the
reference for the same generator, restricted to integers and a registered collation, 128,000
statements showed none. That generator was not kept.
The differential test's `plans` scenario generates the rewritten shapes on 2,000 skewed rows. It omits two that MariaDB answers wrongly through an index:
an integer column equal to 2.5, and `LIKE BINARY` under a skip scan.
`tests/integration/queries/` keeps written cases, which run against MariaDB.

## Wrong guesses

- A transaction's plain reads see its snapshot plus its own writes, and that seemed enough for
  indexes too. It is not: if another transaction changed a row after the snapshot and this one then
  writes it, the snapshot's index entry for the row survives, and a scan returns the row twice or
  finds an entry without a row. InnoDB avoids this by checking each entry against the row's version.
  Here the writer records such rows, at the cost of one snapshot read per written row, and only
  then do readers correct their cursors (`executor/stale_entries.h`).
- Savepoints looked right for undoing one row of `INSERT IGNORE` after a foreign key violation, but a
  savepoint also moves the start of the statement, from which a move reruns it.
- By cost alone, `UPDATE ... WHERE k = 5` on a table of five rows is a scan, which locks the whole
  table. Locking reads now prefer any usable index.
