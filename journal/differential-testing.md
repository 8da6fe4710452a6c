# Differential testing against MariaDB

## Problem

MySQL's conversion, typing and calendar rules are mostly undocumented, and an application that
meets a difference gets a wrong answer without an error. MariaDB 10.11 is the only specification.
`docs/sql-functions.md` describes the test and lists the known differences.

## The oracle disagrees with itself

Before tenantdb ran, we compared MariaDB with a second MariaDB whose query rewrites were off. Of
92,482 statements, 31 differed. 22 were `TIMESTAMP` columns taking the current time, which the test
now fixes with `SET timestamp`. The other 9 were plan-dependent answers or types. Later runs showed
that its indexes match rounded constants (`DECIMAL(5,0)` = `0.000001` returned three rows), and that
a nested function can return another value than the same function alone.

| Option | Result |
|---|---|
| Copy each behaviour | Impossible where it depends on the plan |
| Stop generating such statements | Removes joins, subqueries and index ranges, which need testing most |
| Accept an answer that MariaDB gives under another plan | Chosen for queries: without rewrites, without indexes, or with operands stored first |

A write cannot be repeated, so its filter gets a term that is meant to force a scan in MariaDB only.
The remaining differences are named rules in `known_differences.py`, counted in each run.

## What made it useful

- **Reduction.** An expression that differs is rerun part by part, bottom up, beside its operands.
  The report then names one function and its inputs.
- **Typed templates.** Feeding every kind of value to every function, in a separate probe, mostly
  found arbitrary answers to meaningless calls. The grammar mixes types as applications do: numbers
  and dates as strings, strings in arithmetic.
- **An exhaustive matrix for assignments.** A random `INSERT` that differed ended its seed and hid
  which value was at fault. Every literal in every type found the same faults at once.

## Runs

| Stage | Statements | Unexplained differences |
|---|---|---|
| First run; most seeds ended early at a write | 9,739 | 123 |
| After the assignment fixes | 39,652 | 228 |
| With second opinions and named rules | 66,680 | 46 |
| After further fixes | 101,498 | 4 |
| With nested joins, windows, `ROLLUP` and descending indexes | 153,082 | 6 |
| Tables of up to 150 rows (a temporary change) | 40,470 | 5 |
| Seeds from 40000, after two more rounds of fixes | 1,062,827 | 4 |
| Seeds from 60000 | 1,062,225 | 5 |
| Seeds from 70000 | 1,011,780 | 2 |
| Seeds 80000 to 81999, commit `b588db0` | 1,021,940 | 4 |

Each of the large runs used new seeds, and each one's findings were fixed or listed before the
next. No run of a million was free of differences. These four of the last remain and are not covered
by a rule:

| Seed | Difference | Judgement |
|---|---|---|
| 80558, 81887 | A `DOUBLE(10,2)` compared with a subquery that returns 2^64 - 1 | MariaDB is wrong: it finds 0.10 the greater |
| 80061 | An upsert on a `UNIQUE … USING HASH` key | MariaDB is wrong: it stores two equal keys |
| 81773 | `JSON_SEARCH` in the result of `JSON_INSERT` of a column's value | tenantdb differs: its search is case-sensitive, presumably from that column's collation |

## Faults found in tenantdb

Generated statements and directed probes found these, among others.

| Fault | Effect |
|---|---|
| `'2021-02-31'` in a comparison became the zero date | `BETWEEN` the first and the 31st of a short month returned nothing |
| A literal that `latin1` lacks became `?` | Could match other rows; now error 1267 |
| Malformed JSON only warned in strict mode | `UPDATE … JSON_SET` stored `NULL` |
| `UPDATE … WHERE id = ''` failed in strict mode | MariaDB updates no row |
| `IS NULL` found zero dates everywhere in `WHERE` and `ON` | MariaDB does so only at the top of `WHERE`, `HAVING` and an inner join's `ON` |
| `ENUM` and `SET` were doubles in arithmetic; mixed signs unified to a wider integer | Other types, and error 1690 where MariaDB computes a `DECIMAL` |
| A column that only `ON DUPLICATE KEY UPDATE` assigns needed a default | Error 1364 |
| `IF` and `CASE` rounded a quotient to their own scale | Wrong last digits in a following product |
| Adding a `JSON NOT NULL` column checked the existing rows | Error 4025 |

## Wrong guesses

- `NULL` into a `NOT NULL` `ENUM` seemed to store `''`. It stores the first member; the triage script
  had stripped the member `b` together with Python's `b'` prefix. Only `ALTER TABLE` stores `''`.
- Integer literals first had one width, to suit cached plans. Widths decide whether `ROUND` returns
  an integer or a `DECIMAL`, and thereby whether a later subtraction overflows, so they are exact now.
- Following MariaDB's `STR_TO_DATE('2020-02-30', …)`, which returns the invalid date, caused more
  differences than it removed, because MariaDB makes it `NULL` inside any other function.

## Not covered

The binary protocol, `FULLTEXT`, tables of more than 24 rows (so operators that spill), several
collations in one schema, and named time zones. Warnings are compared only in the fixed cases.
