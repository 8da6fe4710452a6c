# Verdicts on the documented differences from MariaDB

A difference must be fixed if it silently changes what an ordinary application stores or reads. It may
stay if it gives an error, changes only metadata or timing, or concerns behavior that MariaDB leaves
undefined. The verdicts are a model's judgement; those marked * were probed on both servers.

## `docs/sql.md`

| Difference | Verdict |
|---|---|
| Other engines became InnoDB* | **Fixed**: it deleted rows and emptied searches. Grouped `AUTO_INCREMENT` is supported too. |
| All engines roll back; `MEMORY` persists; InnoDB's gaps in `AUTO_INCREMENT` | Stays: the change log holds whole transactions, and ids remain unique and ascending. |
| Storage options are dropped | Stays: no result depends on them. |
| `DROP` of several names is atomic | Stays: both report the error, and MySQL 8 does the same. |
| `ALTER TABLE`'s row count and error number; oversized `VARCHAR`; wider computed columns | Stay: an error or metadata, with the same values. |
| `VIRTUAL` columns are stored* | **Fixed** for cascades and time zones. Those that read the clock are computed for each reader. |
| Invisible `NOT NULL` columns; foreign key names; syntax that only tenantdb accepts | Stay: they affect only statements that MariaDB refuses. |
| A parent's database had to exist* | **Fixed**. Dropping and recreating that database also disabled the constraint silently. |
| A view's `ALGORITHM`* and `DESCRIBE` | Stay: a `TEMPTABLE` view accepts writes that MariaDB refuses. |
| A star in a view's subquery | Stays: the view's own columns are fixed, so a change gives the same rows or an error. |
| A view's definer* | **Fixed**: it widened privileges. |
| The collation of literals in views* | **Fixed**: `'ß' = 'ss'` changed its value, and comparing a computed column gave error 1267. |
| The collation of literals in checks and defaults | Stays: a column's collation takes precedence, so it matters only between two literals. |
| Unsupported queries; the memory limit | Stay: errors. |
| Row order without `ORDER BY` | Stays: undefined. |
| A scalar subquery's quotient is rounded | **Fixed**: it silently changed later arithmetic. |
| Multi-table `UPDATE` read only old rows* | **Fixed**: with `WHERE s.id = 1`, `SET s.net = …, s.gross = s.net * 2` stored another value. In a scan, MariaDB reads old rows too. |
| So did `UPDATE` with a subquery on its table* | No difference. A wrong guess: left-to-right evaluation was built, and removed when MariaDB disagreed. |
| `LOAD DATA` skips a byte order mark, and closes a final quote | Stays deliberately: a file saved on Windows loads like a clean one. |
| Full-text words and stop words* | **Fixed** for each engine, with apostrophes and phrases that start with a stop word. [Seven of 750 random patterns](schema-semantics.md#engines) still differ. |
| A search finds the transaction's own rows | Stays: MyISAM does too, and every other read does. |
| Row locks; `LOCK TABLES` and foreign keys | Stay: they change waits, and a deadlock is an error. |
| `READ UNCOMMITTED` reads committed rows | Stays: the level permits dirty reads and does not promise them. |
| Missing variables* | **Fixed**. Ignoring `unique_checks` and `max_join_size` only enforces more or refuses less. |
| `CHECKSUM` values, statistics, status counters, prepared `SHOW` | Stay: metadata. |

## `docs/transactions.md`

| Difference | Verdict |
|---|---|
| The deadlock victim | Stays: either transaction may get error 1213 in InnoDB. |
| Narrower gap locks | Stays: the range that a statement reads is still protected. |
| `READ COMMITTED` keeps more locks; lock escalation | Stay: they change waits only. |

## `docs/clients.md`

| Difference | Verdict |
|---|---|
| No compression, session tracking or bulk execution | Stays: negotiated. |
| Cursors are declined | Silent: a driver lost the first row. Fixed: the gateway keeps real cursors. |
| `COM_FIELD_LIST` has no defaults | Stays: clients use it to complete names. |
| Error messages are UTF-8 | Stays: numbers and states are the same. |
| Unsupported character sets and parameter types; a failed `COM_CHANGE_USER` | Stay: errors. |
| `COM_PING`, `COM_STATISTICS`, connection ids | Stay: no data depends on them. |

## `docs/sql-functions.md`

| Difference | Verdict |
|---|---|
| Width of a computed column*; integer or `DECIMAL(n,0)`* | Stay: the values are equal. Of 17 common expressions, all had MariaDB's type family and four were wider. |
| `UUID()` is version 4* | Stays, as the closest call. Sorting by such ids is chronological on one MariaDB server, which only promises uniqueness. Version 1 would make tokens guessable that the first release documented as random. |
| An invalid `UUID` became the nil UUID* | **Fixed**: `''` from a form was stored as a value instead of `NULL`. Arithmetic stays, because MariaDB refuses it. |
| `REGEXP` under `uca1400_…_cs`* | **Fixed**, except for the collations that stand for MySQL's, whose applications expect the opposite. |
| Fractional digits of a computed constant* | **Fixed** for constants without a `.`: `UNIX_TIMESTAMP(REPLACE(…))` ended in `.000000`. The rest differ in trailing zeros. |
| `SYSDATE()`* | **Fixed**: it measured no elapsed time. |
| A zero date in `COALESCE` in a date function* | **Fixed**: `DATEDIFF(COALESCE(last_login, created), …)` was `NULL` in tables with zero dates. |
| `STR_TO_DATE` of February 30* | **Fixed**: a report up to "the 31st" was empty in short months. |
| `ROUND` of a time*; negation above 2^63; a skipped operand's overflow*; characters that a set lacks | Stay: errors. |
| `0 - 2^63`; a lossless mix of collations; `<=> '1e3'`; `SET c = DEFAULT`; an empty added `JSON` column; a row that refers to itself | Stay: MariaDB refuses these statements, so no application runs them. |
| Several errors apply; the error number of a denied access*; a warning for `id = '9x'` | Stay: the outcome is the same. |
| The week in month 0; wrapped 32-bit arguments; `LOCATE('')`*; text encoded twice*; `CEIL` of a negative quotient; `BETWEEN` of long numbers; `d = 0 AND d IS NULL`*; a `TIMESTAMP` fraction out of range | Stay: MariaDB's answer is meaningless or contradicts itself, and the input is not ordinary. |
| Negative zero*; a rounded condition in JSON; a string function's result in arithmetic* | Stay: equal numbers. Only `%` gave `-0.0`; `ROUND`, `FORMAT` and `CAST` agree. |
| The character set of JSON results*; the collation beside `JSON_TYPE`* | Stay: clients and columns receive the same characters. Only `LENGTH` and hashes of `latin1` input differ. |
| Malformed JSON* | Stays: it gives a warning, or an error in a strict write, and a JSON column cannot hold it. |
| An upsert of `NULL` to `NULL`* | Stays: it needs a non-`NULL` default, and MariaDB's count of 1 wrongly means "inserted". |
| `BIT` and `YEAR` in expressions* | **Fixed** for `MIN`, `MAX` and scalar subqueries. Of the other uses that were probed, only `JSON_ARRAY(bit)` differs, where MariaDB writes invalid JSON. |
| Rounded constants in index lookups; zero dates and row comparisons in outer joins; `NULL` keys in `GROUP_CONCAT`*; `ALTER … CHANGE` that skips checks; the order of assignments to variables* | Stay: MariaDB's answer depends on its plan, and ours is one of its answers or that of its manual. |
| A quoted numeric default of `TEXT` | Stays: metadata with the same meaning. |
| `SET @v = NULL` keeps a numeric type*; privileges that views skip*; a prefix after a phrase*; `BIT_XOR` over `NULL`s*; a row list of mixed types* | Stay: faults of MariaDB that widen access, or in which unrelated statements, rows or terms change an answer. |

## `docs/queries.md`

| Difference | Verdict |
|---|---|
| Plans, `EXPLAIN` and statistics | Stay: they change timing and the undefined order of rows. |
| Locks; buffered locking reads | Stay: they change waits. |
| Limits | Stay: errors. The limit of recursive iterations is MariaDB's, with its warning. |
