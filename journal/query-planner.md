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

Still over 10 times slower: `COUNT(*)` of MyISAM tables, an order that follows a one-row table, `MIN` and `MAX` for each group, `EXISTS` with two correlations,
`(a, b) IN (SELECT …)` and common terms under `OR`. Statistics are sampled again after a move.

## Checking

Random joins, outer joins, subqueries and groupings over random indexes were first compared with
MariaDB 10.11. Seven of 56 generated databases showed a difference, in queries such as
`WHERE c = 0.5` on an indexed integer column, for which MariaDB returned rows. With SQLite as the
reference for the same generator, restricted to integers and a registered collation, 128,000
statements showed none. That generator was not kept.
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
