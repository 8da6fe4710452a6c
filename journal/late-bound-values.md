# Values that are known only when they are read

## Problem

Applications stored wrong values although a million generated statements had passed. Each fault fixed
something too early: a variable's type at binding, an instant at its conversion to local time, a
`VIRTUAL` column at the write, a quotient's digits at the select list.

## User variables

MariaDB also fixes a variable's type when it binds, but each consumer asks the variable for a decimal,
a double or text, so `@total + price` sees the fraction although `@total` alone does not.

| Option | Result |
|---|---|
| Infer the type from all of the statement's assignments | Rejected on paper: a bare `@total` would get another type and value than in MariaDB |
| A dynamic type in every value | Rejected on paper: every operator would test it |
| `Expression::evaluate_typed`, which only functions with such an argument call | Chosen |

The differential test then showed that a variable's text converts without a warning, that `NULL` keeps
a numeric type, and that an assignment sets the collation of later reads. A wrong guess: `@v > 0.3`
seemed to see the fraction. Only `BETWEEN` and `IN` do.

## Instants

A `TIMESTAMP` was compared with a constant by converting the constant to UTC. In a repeated hour,
`WHERE paid_at <= NOW()` then misses the row that was just inserted. MariaDB compares local times,
which no index orders. We compare local times too, and add the implied bounds on the instant as
ordinary conditions, so the planner needed no change. Sessions with a fixed offset keep the single
comparison; the plan cache tells the two apart.

A `VIRTUAL` column that depends on the session is replaced by its expression at binding. Using its
stored value in `WHERE` would keep an index usable, but one query could then return a row whose
displayed value fails its own condition.

## Window frames and lists

| Option for a moving frame | Result |
|---|---|
| Subtract the rows that leave | Impossible for `MIN` and `MAX`, and a large double erases the digits of small ones |
| A segment tree | Logarithmic per row, with memory for the whole partition |
| Aggregates of suffixes, and a tail | Chosen: constant amortized time, with memory for one frame |

A row `IN` list was a disjunction that each row evaluated in full. It is now sorted once. The first
version fell back to the disjunction if numbers and strings were mixed, as PHP's array keys mix them:
3,000 rows took 2 s and 30,000 over 10 s. Such a list is now split by type.

Three alternating runs of each build, on a table of 200,000 rows and a 32-core machine with a load
average above 30, so only the orders of magnitude count:

| Query | Rows | `24c602a` | After |
|---|---|---|---|
| `SUM` from the current row to the partition's end | 3,000 | 75-124 ms | 4 ms |
| | 30,000 | 8.8-9.2 s | 25-26 ms |
| `(k, id) IN (…)` | 3,000 | 80-94 ms | 11-17 ms |
| | 30,000 | 17-24 s | 127-234 ms |

Still quadratic: `(a, b) NOT IN (SELECT …)` if either side has `NULL`s (0.3 s for 3,000 rows, over
10 s for 30,000), and JSON aggregates over frames, whose output is quadratic too.

## Long statements

A run of `UNION` is parsed as a balanced tree, so its consumers stayed recursive and binary. PCRE2's
automatic callouts, which make a match interruptible, quadruple the compiled pattern. Its 32-bit
library has no size limit but needs a copy of the subject four times as large, so a pattern that is
too large gets explicit callouts after its groups and quantifiers instead.
