# What applications and dumps still lacked

## Problem

The differential test generates only what its grammar knows. To find the rest, about 290 statements
were written in the style of Laravel, Doctrine, Django, Rails, Drupal, MediaWiki, Magento and
phpMyAdmin, from a model's memory of them, and run on tenantdb and MariaDB. Nearly every difference was an error; one was a wrong answer (a JSON path with `to`
gave `NULL`).

| Missing | Who would meet it | Result |
|---|---|---|
| The `UUID` type | Django and Laravel choose it by the server's version | Built |
| `SET lc_messages`, `lc_time_names` | phpMyAdmin in another language; reports | Built from the server's own names |
| Language collations; `latin2`, `cp1251` and the like | Older sites' dumps | Built |
| `LOAD DATA LOCAL` | Importers | Built |
| Spatial types, `JSON_TABLE`, `WITH CHECK OPTION`, `sql_safe_updates`, `COMPRESS` | Fewer | Left as error 1235 |

Django 5.2 was then run itself, with PyMySQL: its migrations forward and back, `inspectdb`, `flush` and
about 40 ORM queries. Its output equalled that on MariaDB, except that `Chr` needs `utf16`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| MySQL's `0900` collations | Its own weights, or aliases of MariaDB's `uca1400` | Aliases, so that our dumps load into MariaDB. Each was compared with MySQL 9.6 by ranking Latin letters and digraphs. 25 agree. 29 do not (Danish, Swedish, Turkish, Hungarian and others), and stay refused. |
| Contractions, which no server table lists | Unicode's files, or probing | Probing pairs and triples with `WEIGHT_STRING()`, which finds what MariaDB really does |
| An index on an expression | A new kind of key part, or a hidden generated column | The column: no change to the executor, and MariaDB can load the dump. It costs row space. |
| `UUID` | A new type id, or a `CHAR(36)` with its own collation | The collation: string functions need no change. Rows hold 36 bytes instead of 16. |
| The file of `LOAD DATA` | Stream it to the owner, or read it whole at the gateway | Whole, so that the request can run again after a move. This limits a file to `max_allowed_packet`. |
| A deadlock in DDL | A lock order over all names, or a retry | A retry, which also covers cycles with open transactions |

## Plans

77 statements on 200,000 orders and 400,000 items, once each, on a busy machine, in milliseconds. Only
large ratios mean anything.

| Query | MariaDB | Before | After | Change |
|---|---|---|---|---|
| A correlated `MAX` for 20 customers | 14 to 20 | 766 | 51 | An ordered index's estimate now counts the equality with the outer row |
| `GROUP BY id ORDER BY id DESC LIMIT 10` over a join | 1 to 5 | 502 | 1 | The groups take the direction of `ORDER BY` |
| `DISTINCT` of an indexed column | 1 | 69, 103 | 3, 2 | Seeks past equal entries |
| A few rows joined to a grouped derived table | 1 | 19 | 1 | Only the joined groups are computed |
| A `LEFT JOIN` that nothing reads | 27 to 49 | 233 | 59 | The join is removed |

Still slower, and left:

| Query | MariaDB | tenantdb | Cause |
|---|---|---|---|
| `status, MAX(id) … GROUP BY status` | 1 | 17 | It seeks once per group |
| 40,000 index lookups just after a restart | 120 (warm) | 636; 53 when warm | Empty caches |
| `AVG` over a sliding frame of 100 rows | 137 | 526 | We add the whole frame for each row |

## Wrong guesses

- Skipping equal index entries seemed safe whenever the outputs were slots. `DISTINCT HEX(state)` is
  computed into a slot too, and lost the row `'PAID'` beside `'paid'`.
- `CAST(… AS JSON)` first only produced text, so `'10'` was less than `'9'`. Comparing with MySQL showed it.
- A rare difference in `GREATEST` of the differential test looked harmless. Its cause also made
  `UNIX_TIMESTAMP(DATE_FORMAT(…))` end in `.000000`, which applications would meet.
- Equal text seemed enough to answer a condition from an expression's index. The audit showed that
  `DATE(ts)` then ignored the session's time zone, and that `DELETE` removed the wrong row. Only listed
  functions without temporal values qualify now.
- `NO PAD` seemed to apply to all levels. MariaDB pads the accent and case levels anyway.
- The fast path for keys assumed that no printable character weighs as the space. In two of the new
  collations one does.

## Left open

Spilled rows are a transaction's writes, and so end with error 1114 at the account's transaction memory.

A crash between the directory's claim and the commit of `CREATE USER` still leaves the name reserved
for that account. The account can create or drop it again; only other accounts are refused. Freeing it
needs a record of the intent and a task that runs when an owner starts.
