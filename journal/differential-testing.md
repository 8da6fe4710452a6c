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
| Seeds 90000 to 91999, commit `8602d3f` | 1,021,683 | 2 |
| Seeds 100000 to 100999, after the first fixes below | 511,000 | 0 |
| Seeds 200000 to about 201250, stopped for fixes | About 640,000 | 3 |
| Seeds 400000 to about 400850, stopped for a fix | About 435,000 | 1 |
| Prepared statements, seeds 0 to 399 | 204,400 | 2, both a fault of the test's `ZEROFILL` decoding |
| Prepared statements, seeds 600000 to 600399, after the last fix | 204,400 | 1 |
| Seeds 500000 to 501999, after the last fix (that of `d1cd0fc`, built before its rebase) | 1,022,000 | 0 |
| Seeds 700000 to 700411, `ce53149`; a suspension of the process ended it | About 210,000 | 0 |
| Seeds 710000 to 710599, with new collations and plans | 306,600 | 2 |
| Seeds 720000 to 720149, tables of up to 150 rows (a temporary change) | 76,650 | 0 |
| Prepared statements, seeds 730000 to 730499 | 255,500 | 1 |
| Seeds 740000 to 740899 | 459,900 | 0 |
| Seeds 800000 to 801950, `40a5364`; MariaDB crashed in the next one | About 997,000 | 2 |
| Seeds 810000 to 811999, `b2b3041`, which fixes one of those | 1,021,932 | 2 |
| Prepared statements, seeds 820000 to 820399, `b2b3041` | 204,400 | 0 |
| Seeds 900000 to 901399, `79322fd`, with scenarios and 1,399 dumps | 1,049,136 | 3 |
| Prepared statements, seeds 905000 to 905299, `79322fd` | 224,528 | 1 |
| Seeds 1100000 to 1100399, `380a304`; one loop iteration took 11.3 ms of CPU time, over the limit of 10 | About 300,000 | 1 |
| Seeds 1200000 to 1200399, with narrower rules (the changes of `5d9cb77`, built before their rebase) | 301,345 | 2 |
| Seeds 2000000 to 2000699, `cef61a9` | 527,708 | 5 |
| Seeds 2100000 to 2100899, `cef61a9`. The memory check failed at the end: the peak exceeded the charges by 320 MB, of 268 MB allowed. The cause is explained below. | About 678,000 | 6 |
| Prepared statements, seeds 2200000 to 2200199, `4fb6dba` | 150,448 | 2 |
| 450 seeds each from 3000000, 3010000 and 3020000, on three servers, `cb41c18` | 1,017,077 | 3 |
| Seeds 3100000 to 3100399, `cb41c18`; resident memory beyond the engine's grew from 86 to 156 MiB | About 301,000 | 3 |
| Seeds 5000000 to 5001349, with isolation levels and locking reads (the changes of `b83a108`, built before their rebase); one loop iteration took 10.9 ms | 1,040,947 | 1 |
| Prepared statements, seeds 5100000 to 5100199, `a4aede2` | 154,240 | 0 |
| Seeds 5200000 to 5201319, `32dfa24`; two loop iterations took up to 12.3 ms, at load averages up to 137 | 1,018,392 | 2 |
| Seeds 6100000 to 6101339, `30549bb` | 1,033,892 | 1 |
| Prepared statements, seeds 6300000 to 6300299, `a323300`; one loop iteration took 12.5 ms on an overloaded machine | 231,502 | 2 |
| Seeds 6400000 to 6401319, `31ecf3d`; one loop iteration took 10.4 ms | 1,018,193 | 2 |
| Seeds 6500000 to 6501319, `887c0f7`; two loop iterations took up to 21.9 ms, at load averages near 80 | 1,018,386 | 2 |
| Seeds 6600000 to 6601309, `f7fca9e` | 1,009,727 | 4 |
| Seeds 7200000 to 7200399, 7300000 to 7300499 without `verify`, and 7400000 to 7400099, `2930fd2a` to `492b096d` | 807,468 | 1 |
| Seeds 8100000 to 8100599, 8200000 to 8200499, and 8300000 to 8300299 of `programs`, `f84bafc3`. [The memory check failed](independent-checks-0.4.md#the-final-code). | 1,027,691 | 3 |

The memory check failed again with 900 seeds in one account. A heap profile put 86% of the live memory under `verify`,
which replays the account's whole history after each seed. With a new account every 20 seeds, one server passed the
same check through each of the last two millions.

Each of the large runs used new seeds. The two stopped runs found three new faults of ours in about a
million statements, and the later ones two more in three million, so a clean run does not show that none is left. These differences of the later runs are not covered by a rule:

| Seed | Difference | Judgement |
|---|---|---|
| 80558, 81887 | A `DOUBLE(10,2)` compared with a subquery that returns 2^64 - 1 | MariaDB is wrong: it finds 0.10 the greater, but not when it compares the columns. MySQL 9.6 agrees with tenantdb. |
| 80061 | An upsert on a `UNIQUE … USING HASH` key | MariaDB is wrong: it stores two equal keys |
| 90641 | `BIGINT UNSIGNED` `BETWEEN '1.25e-3' AND '9223372036854775808'` | MariaDB is wrong: it finds 4 outside, but inside with `>=` and `<=` |
| 90677 | `ALTER TABLE` of a `TIME` to `NOT NULL` | MariaDB stores the old default in place of `NULL`; [fixed](bugs/not_null_alteration_ignores_old_default.md) |
| 600314, prepared | `CEIL` of a negative quotient of unsigned columns | MariaDB is wrong: one row shows the operand -2.0000000 and the result 0 |
| 710278 | `GREATEST` of `JSON_TYPE` and `JSON_UNQUOTE` | The documented difference of collations |
| 710538 | MariaDB gives error 1037 for a comparison with `JSON_EXTRACT` | MariaDB is wrong |
| 730253, prepared | Six fractional digits for the result of `DATE_FORMAT` | Ours; fixed |
| 801704 | `BIGINT UNSIGNED` `BETWEEN 0.1 AND '9223372036854775808'` | As 90641. MySQL shares MariaDB's answer. |
| 801810 | `FIND_IN_SET('Ä', …)` on a `SET` with the member `a` | Ours; fixed |
| 7400099 | `IS NULL` on a zero date of a derived table in an outer join | As 810838. Without the `WHERE`, MariaDB finds no such row either. |
| 8100293 | `MAKE_SET` of a decimal of 2^63 | Ours, and fixed. MariaDB limits it to 2^63 − 1. |
| 8100299 | A `DOUBLE` column is at least a subquery's `MAX` of 2^64 − 1 | MariaDB's: it returns rows whose values are under 10^8 |
| 8300184 | `GET DIAGNOSTICS` after a `RESIGNAL` of one of two warnings gives 1062 instead of 1048 | Ours, and fixed: `RESIGNAL` keeps the statement's other warnings. |
| 963050 | A procedure's earlier error reaches its caller's conditions | Ours, and fixed. After these three fixes, 184,400 fresh statements of `programs` had no difference. |
| 810838 | `IS NULL` on a zero date of a derived table in an outer join that `WHERE` makes an inner one | Probably as 1200057. The seed no longer differs. |
| 811038 | `<=> '1e3'` in a strict `INSERT … SELECT` | Left. MariaDB gives error 1292, and we run the statement. |
| 900328 | `ALTER TABLE` of a `TIME` to `NOT NULL` | As 90677 |
| 901288 | `FROM_UNIXTIME` of a negative quotient that is truncated to zero | MariaDB keeps the sign of that zero and returns `NULL`. Left, as the documented negative zero. |
| 901297 | A negative number `DIV ROUND(unsigned decimal)` | Ours; [fixed](bugs/round_drops_unsigned.md) |
| 905191, prepared | `SELECT @v, @v := 0.25` with text in `@v` | Left. MariaDB reports the first column as binary, probably because preparing the assignment changes the variable's character set. |
| 1100347 | `CONVERT_TZ` of a zero date in `IFNULL` | [Open](bugs/convert_tz_skips_zero_date_in_ifnull.md) |
| 1200057 | `IS NULL` on a derived table's column under an outer join gives 6 rows instead of 12 | Ours; [fixed](bugs/derived_zero_date_is_not_null.md) |
| 1200181 | MariaDB refuses a mix of character sets, and tenantdb reports an unsigned overflow | Both refuse the statement. It now passes if an operand alone overflows in MariaDB too. 2000302 and 2100843 have this form. |
| 2000452 and others | `TRIM` of conflicting collations | Ours; [fixed](bugs/trim_accepts_conflicting_collations.md) |
| 2100524 | `JSON_SEARCH` of `latin1` text | Ours; [fixed](bugs/json_result_loses_column_collation.md) |
| 2100523, 2200030, 3010133, 3020272 | `ALTER TABLE` of a `TIME` or `VARCHAR` to `NOT NULL` | As 90677: MariaDB stores the dropped default |
| 2200021, 3100049, 3100135 | An upsert assigns `NULL` to `NULL` | As 200692. The generator did not record `SET DEFAULT`, which that rule needs; it now does. |
| 3010379, 6401042 | `WEEK(GREATEST(t, t), 6)` of a zero `TIMESTAMP` | Ours; [fixed](bugs/zero_timestamp_has_other_week.md) |
| 3100271 | `BIGINT UNSIGNED` `BETWEEN '18446744073709551615' AND '99.999'` | Not reduced. It has the form of 90641; the range is empty. |
| 5000620 | A `DECIMAL` `BETWEEN` a string and a number | Ours; [fixed](bugs/between_combines_types_pairwise.md) |
| 5200518, 5200575, 6100083 | `TIMEDIFF` of an invalid date; as 901288 | Ours; [fixed](bugs/temporal_function_reads_hidden_operand.md) |
| 6300049 | `FIND_IN_SET` in a `SET` with a binary collation | [MariaDB ignores the collation](bugs/find_in_set_misses_member_in_other_case.md) |
| 6300275, 6600940 | `MAKE_SET(2, 'x', CONCAT('e', NULL))` | MariaDB is wrong: it gives `'e'`, although that argument is `NULL` |
| 6401311 | `MAKE_SET` of a `SUBSTRING` and a `SHA1` | MariaDB is wrong: it returns characters of the hash for the substring |
| 6500065 | A `FLOAT(7,3)` at a bound of `BETWEEN` | [Open](bugs/fixed_float_is_rounded_in_between.md) |
| 6500672 | `FROM_UNIXTIME` of a zero remainder | Ours, from [the fix for 6100083](bugs/temporal_function_reads_hidden_operand.md); fixed |
| 6600710, 6601120, 6601224 | `FLOOR` of an unsigned difference, malformed JSON, a zero date under an outer join | [Open](bugs/generated_queries_differ_in_rare_cases.md) |
| 81773, 200038 | The collation of a JSON result | Ours; fixed |
| 200779 | 10^15 became 999999999999999.9 in a set operation with a `FLOAT(7,3)` | Ours; fixed |
| 400476 | An upsert that conflicts with two rows, one through a unique `TEXT` key | Ours; fixed |
| 200692 | Three rows of one upsert assign `NULL` to `NULL` | Ours, and known: both MariaDB and MySQL count such a row if its column has a default. The rule allowed an excess of 1 or 2 in any upsert, and now allows 1 per row. |

## Scenarios

The grammar had one session, one login and no state but tables, so applications found faults that it
could not. A scenario is a set of templates with its own tables and connection. Tests rewrite the
statements of one side to imitate each known fault, and damage a dump, to show that these comparisons
fail.

| Found | Result |
|---|---|
| `UPDATE t SET n = n + 1` and `ON DUPLICATE KEY UPDATE` ran without the `SELECT` privilege | Fixed |
| `SET @total = ''` made a strict running total fail; `NULL` lost a variable's type | Fixed |
| A computed `DOUBLE` stored as text kept trailing zeros; the types of `GREATEST(1, NULL)` and of a `UNION` of `NULL`s | Fixed |
| `REPLACE` of an identical row counted 1 under MyISAM, and 2 if a `VIRTUAL` column differed | Fixed |
| A denied access has error 1143 or 1356 in MariaDB; error 1761 beside a duplicate primary key | Two new rules: both servers refuse the statement |
| MariaDB skips `SELECT` checks through views, ignores a prefix after a phrase, prints `0.` or text for a numeric variable, keeps `PAGE_CHECKSUM` after leaving Aria, and drops the old table when `CREATE OR REPLACE` fails | Not copied, and no longer generated |
| A table made by `AS SELECT` has other column widths | Documented; those tables are temporary, so that their rows are compared but not their dumps |

## MySQL as a third opinion

A known difference, or an answer that MariaDB gives under another plan, could still hide a fault of
ours. With `--mysqld`, each differing query also runs on MySQL 9.6, on a copy of MariaDB's tables without
indexes. Where both agreed against tenantdb, the fault was taken to be ours:

| Case | Result |
|---|---|
| `DATE_ADD` of a string, as a number, gave the year | Fixed. "MariaDB agrees on stored operands" had hidden it. |
| `ADDTIME` of a date in month 0; the week of the zero date | Fixed, the latter by returning their 613566757 |
| A zero date in `COALESCE` inside a date function; unsigned arguments that wrap; a `TIME` equal to a constant with more digits; negation of a large constant; an operand that need not be evaluated | Left, and documented |

`REPLACE` with `NULL` now follows MariaDB too, and its rule is gone. Concentrating the grammar on JSON
functions for 51,100 statements found ten differences in the coercibility of `JSON_TYPE`, which no
general run had shown. One remains, where MariaDB's collation depends on the order of the operands.
Other groups of functions were not given such a run.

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
  differences than it removed, because MariaDB makes it `NULL` inside any other function. That too was
  wrong: only date arithmetic, `GREATEST`, `LEAST` and `UNIX_TIMESTAMP` do, and we now follow it.

## Not covered

Full-text ranking, tables of more than 24 rows, several collations in one schema, and logins
restricted to hosts. Warnings are compared only in the fixed cases.
