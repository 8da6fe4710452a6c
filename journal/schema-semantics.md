# Engines, cascades and definers

Real applications exposed wrong answers that generated statements had missed: stale generated columns
after a cascade, MyISAM tables with InnoDB's semantics, views that read temporary tables, and dumps
that did not load. MariaDB 10.11 decided each case. Its MyISAM full-text source was read for the
rules of the pattern syntax and of ranking.

## Cascades

A cascade wrote through `TableWriter`, below the layer that computes generated columns and checks.

| Option | Verdict |
|---|---|
| Bind all reachable children into the parent's plan | Rejected: cached plans would depend on tables that they do not name, and statements without a cascade would pay. |
| Give the child a plan of its own when a cascade first reaches it | Chosen: `StandaloneEditor`. `CHECK TABLE` uses it too. |

MariaDB refuses a check or a `STORED` column on a cascaded column (error 1901). Such tables already
exist here, and their dumps must load, so the refusal applies only with `foreign_key_checks=1`.

`REPAIR TABLE` uses the table copy of `ALTER TABLE`, which is batched and also rebuilds indexes; row
updates would have made one large transaction. A row that violates a check has no derivable correct
value, and deleting it would lose data, so it is reported and kept. The test restores a snapshot that
`24c602a` wrote, with wrong rows.

## Engines

Filtering InnoDB's index at query time would have kept one format, but MyISAM's ranking needs each
row's number of distinct words. Its entries therefore store a weight, and the table format is version 2.
The 396 stop words are those of 11,095 candidate words that MariaDB ignored in `+anchor +word`.

Of 750 random patterns on 12 rows, with ranks compared to three digits for MyISAM and Aria, 10
differed. Three were natural-language searches in InnoDB with a phrase that starts with a word that
is not indexed; such words are now dropped. The other seven remain:

| Engine | Count | Patterns |
|---|---|---|
| MyISAM | 2 of 500 | `+(+a a)` ranks and `+(a ~b)` matches differently. MariaDB's result depends on the order of the words in the row. |
| InnoDB | 5 of 250 | Groups that mix operators, or a term of several words beside others. For `+a (+b +c)`, MariaDB returned a row that tenantdb did not. |

## Definers

A dump names logins of another server, and login names are unique in the fleet, so a definer often
cannot be created.

| Option for a missing definer | Verdict |
|---|---|
| The creator, as before | Widens privileges. |
| Error 1449 on every use, as in MariaDB | An account's dump would have broken views in another account, and `mariadb-dump` would fail there. |
| Serve only readers that have the privileges themselves | Chosen: nobody gains access, and the definer applies once it exists. |

## Double-byte character sets

Converting each statement to UTF-8 on arrival would have avoided changes to the lexer, but corrupts
binary data in quoted strings and changes `LENGTH`. `big5`, `gbk` and `sjis` are therefore full
character sets, with tables generated from MariaDB. The first run crashed the server in `LOWER`, which
assumed that every code page has single-byte case tables.

## Lone CR line ends

MariaDB ends a comment only at LF, so such a dump is one comment. Ending comments at CR would change
the meaning of valid statements, and the file's strings are ambiguous anyway. A line comment with a
`;` after a CR is an error instead.

## Migrating stored expressions

Generated columns and indexes on expressions are stored with their rows, and each release has corrected some functions.
The invariant is that a table holds either all of its former values or all recomputed ones, and that no migration
truncates a value, drops a row or breaks a key.

| Option | Verdict |
|---|---|
| Keep each former result for old tables | Rejected. It stores further wrong values, and adds a branch to each corrected function. |
| Recompute when a server opens the account | Rejected. A standby of the old release can take over and write former values again. The copy also blocks writers, and its failure would have no one to report to. |
| `REPAIR TABLE` by each customer | It was the only remedy, but an operator does not have their passwords. |
| Recompute a table when a statement first uses it, once no server of an earlier release is registered | Built, and [removed](bugs/table_migration_overwrites_correct_stored_values.md). It rewrote values unasked, and its wait for readers blocked the table. |
| `account repair`, after the last server is upgraded | Chosen. It runs `REPAIR TABLE` in an internal session on each table with a generated column, and copies only those with a stale value. Each copy commits atomically, so a move or failover only makes the command start again. |

`has_legacy_rules` stays. Removing it needs every table of 0.2.0 to be recomputed first, and that fails where a new value
is a duplicate, breaks a foreign key or violates a check. Such a table must still open, and without the flag its rows
would contradict its expressions, whereas today they agree. Even a successful migration would replace characters in
JSON results of `latin1` tables by question marks. So that step remains the customer's `ALTER TABLE … COLLATE`.

During a rolling upgrade, an old owner must not write a new table under the former results. A table whose expressions
may be affected (`has_corrected_expressions`) therefore has format version 4, which 0.3.0 refuses. Marking all tables
that 0.3.0 marked for 0.2.0 was rejected, because an old owner would then refuse common ones, such as `AS (LOWER(name))`.
