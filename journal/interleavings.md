# Random interleavings against MariaDB

Each seed runs two or three sessions over a parent, a child and a table without a key, on both servers.
Earlier runs found [a subquery that ran before its row's lock](bugs/subquery_runs_before_row_lock.md),
[a skipped row](bugs/sorted_update_skips_moved_row.md), and the locks of
[undone inserts](bugs/undone_insert_keeps_key_locks.md).

| 10,000 seeds from | Commit | No difference | Other result | Other wait or deadlock |
|---|---|---|---|---|
| 9,500,000, with lock traces | `c18a84d` | 7,608 | 5 | 2,387 |
| 9,600,000 | `e9c0913` | 7,345 | 12 | 2,643 |
| 9,700,000, with lock traces | `30549bb` | 7,584 | 9 | 2,407 |
| 9,800,000, with lock traces | `4969216` | 7,534 | 13 | 2,453 |
| 9,800,000 | `8ac2967` | 7,245 | 12, and 1 unconfirmed | 2,742 |
| 31,000,000 | `f84bafc3` | 7,278 | 12 | 2,710 |

No seed broke an invariant. On `8ac2967` the locking patterns had no failure in 90,460 commits and 525 moves.
The traced runs give a woken statement 60 ms to finish, and the others 15 ms.
The sections below analyze the run of `4969216`.

## "Not serializable"

The checker reported 9801060 and 9808905, and earlier 9602147, 9606490 and 9701032. It repeats each
committed transaction serially, including its undone statements, and expects their replies too. But a
partial rollback releases locks, so another session can take the key of an undone insert. Two
experiments show that the reports are the checker's error:

- Without the undone statements, it accepts all five seeds, in 10 of 10 runs each. With them, in none.
- It rejects MariaDB's own run of `SAVEPOINT`, `INSERT`, `ROLLBACK TO`, and another session's insert of
  that key, under `SERIALIZABLE`. In the five seeds MariaDB passes because its other session waits longer.

## Results

The other 11 results all have a session below `REPEATABLE READ`. Its scan also sees a row that was
committed during its wait, which MariaDB's misses. MariaDB gives tenantdb's replies and tables in all 11
once the statements are sent in the order in which tenantdb completed them.

The run of `8ac2967` reported two further seeds. 9803317 passes the same experiment. In 9800953, under
`READ COMMITTED`, it is tenantdb that misses such a row; 30 more runs of that seed showed only a deadlock.

By reading, 11 results of `f84bafc3` are of the same kind. In 31002807, a subquery under `READ COMMITTED` misses a row, since tenantdb scans another
index than MariaDB. With either index forced, the two agree.

## Waits and deadlocks

A build that logs each lock request ran beside InnoDB's lock monitor. At a seed's first difference, a
script finds the awaited lock and the statement that took it, and looks for that lock on the other server.
The first rule that matches counts. A differing plan is evidence for the cause, but no proof.

The rules of earlier runs left 27 seeds. `EXPLAIN` at the time of each statement, instead of on the
initial rows, placed 8 of them, and new rules 18. In the last, 9807378, MariaDB locks the row after
`category < 2`; with `category = 1` the difference disappears.

| Only MariaDB has the wait, because | Waits | Deadlocks |
|---|---|---|
| `EXPLAIN` shows another index, scan or join order | 436 | 116 |
| Its gap lock covers the inserted key | 156 | 63 |
| It locks the record after a range, or after a unique key that it checks | 145 | 24 |
| It locks a delete-marked record | 79 | 23 |
| A holder's upgrade queues behind a waiter | | 77 |
| A write takes its indexes and constraints in another order, or fails at another point | 14 | 15 |
| It scans a table that tenantdb searches by a subquery's values | 14 | 1 |
| It upgrades a shared lock where tenantdb's was exclusive from the start | | 12 |
| Its `READ COMMITTED` scan waits for a row that tenantdb's does not lock | 2 | 1 |

| Only tenantdb has the wait, because | Waits | Deadlocks |
|---|---|---|
| `EXPLAIN` shows another index, scan or join order | 350 | 90 |
| A shared lock through a covering index also locks the row | 151 | 10 |
| A duplicate key is locked exclusively | 143 | 14 |
| Reads of one absent key conflict | 64 | 6 |
| An insert keeps an absent key while it waits, or after another key was a duplicate | 37 | 6 |
| A write takes its indexes and constraints in another order, or fails at another point | 14 | 9 |
| `READ COMMITTED` keeps the lock of a row that did not match | 11 | 2 |
| `REPLACE` checks a parent that has not changed | 10 | 1 |
| An `UPDATE` of a key range under `READ COMMITTED` waits for a row that MariaDB's skips | 9 | |
| An undone write keeps a key or an index entry | 4 | |
| The request queues behind a waiter | 2 | |
| An anti-join locks all matching rows, and MariaDB only the first | 2 | |
| Both have the cycle, and MariaDB reports it two or three steps later | | 2 |

In 338 more, both servers report a deadlock at the same step, with other victims or replies.

## Does another wait change a result?

Each of the 2,453 seeds was cut off at its difference and committed. A deadlock's victim counts as a `ROLLBACK`.

| First check that holds | Seeds |
|---|---|
| MariaDB gives tenantdb's replies and tables, if it gets the statements in tenantdb's order of completion | 2,398 |
| They equal those of a serial run on MariaDB | 49 |
| tenantdb gives MariaDB's, in MariaDB's order of completion | 5 |
| None, but both servers' replies and tables are equal (9808507) | 1 |

On `c18a84d`, the 1,089 seeds in which only MariaDB waited were also committed in every order.
Only tenantdb differed from a serial run in 10. Nine have a session below `REPEATABLE READ`, which
permits that. In 9506265 it is the row count of an undone `REPLACE`, as above.

## Serial re-execution

Another check runs random `REPEATABLE READ` transactions under faults and DDL, and repeats them in log
order on a second account. One run on `8ac2967` diverged in its stored rows, and its first difference was
lost. Two causes of such a divergence were then reproduced, and MariaDB shows both:

- A variable is read after an opening savepoint, `ROLLBACK TO` releases the locks, and the variable is stored.
  With that sequence added, a run diverged after 300 commits. Without its rollback, 1,949 commits agreed.
- `SET v = v + 3 WHERE k = 20` under `UNIQUE (k, v)` succeeds through an index on `k`, and fails through the
  unique one. Only the first account has the added indexes. This statement was the first different reply in one
  of three runs without savepoints, of 50,719 commits. Whether the index existed just then was not recorded.

Without DDL and faults, all 41,646 commits agreed, half of them with savepoints. The first run's cause stays unknown.
