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
| `VIRTUAL` columns are stored* | **Fixed** for cascades and time zones. Expressions that are not deterministic are refused. |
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
| Cursors are declined | Silent: a driver lost the first row. It must be fixed in the protocol. |
| `COM_FIELD_LIST` has no defaults | Stays: clients use it to complete names. |
| Error messages are UTF-8 | Stays: numbers and states are the same. |
| Unsupported character sets and parameter types; a failed `COM_CHANGE_USER` | Stay: errors. |
| `COM_PING`, `COM_STATISTICS`, connection ids | Stay: no data depends on them. |
