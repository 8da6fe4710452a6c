# Plan cache

## Problem

A server has 2,500 databases, most with the same few applications' tables, and PHP connects for each
request. A cache per connection is always cold. A cache per database holds 2,500 copies of each plan
and is cold for every idle tenant. Yet parsing and binding cost several times as much as running a
point query.

## Options

The alternatives were compared on paper; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a plan refer to? | Table names and interned definitions. Each execution resolves the names and compares pointers. | Table identifiers: one plan per database, and DDL would have to invalidate. A hash of the definition: a tenant could construct a collision with another's table. |
| When is the join order chosen? | Per execution, from candidates that the plan lists. A statement with one sensible path skips this. | Once per plan. The first tenant's table sizes and parameter values would decide for all. |
| Who shares a cache? | The sessions of one thread | All threads: a lock and a contended reference count per statement, to save a few MiB. |
| Literals in the select list | Part of the match, since they determine column names and types | Parameters: the metadata would have to be derived again for each execution. |

## Measurements

One session in one process, without the network, on a generated WordPress site with 100,000 posts;
microseconds per statement, 20,000 executions each. The cache's capacity was 0 or 4 MiB, in three
alternating runs on a machine that other jobs kept half busy.

| Statement | Without the cache | With it |
|---|---|---|
| One option by its unique name | 5.7, 5.8, 5.7 | 1.2, 1.8, 2.0 |
| `UPDATE` of that row to the same value (locks, no commit record) | 8.4, 8.9, 8.8 | 2.8, 2.7, 2.5 |
| Five newest posts, through an index | 16, 19, 17 | 3.3, 2.3, 4.1 |
| A post by name (two candidate indexes) | 35, 18, 18 | 4.9, 6.6, 8.3 |
| Four terms, two tables | 19, 30, 29 | 9.1, 12, 10 |
| The terms of ten posts, three tables | 89, 54, 61 | 38, 52, 45 |

The last row shows the price of optimizing per execution: for a join, the cache saves a quarter to a
half rather than three quarters.

Counting calls of `operator new` showed none in the planner or the executor for a cached point
`SELECT`, `UPDATE` or `INSERT`. The transaction layer made 1 for the read and 11 to 12 for an
autocommit write. A two-table join made 30, most of them in the optimizer.

## Wrong guesses

- The first key was the text without its literals. The load generator writes `UPDATE shop1_d3.t0`,
  which made 20,000 keys of a dozen statements, and binding and eviction took 10% of the server's
  CPU. The key now omits that qualifier too, unless the same name occurs elsewhere in the statement.
- The first capacity was 2 MiB. The plans of 35 WordPress queries averaged 17.6 KB of heap, so the
  229 distinct statements of one traced installation would not have fitted.
