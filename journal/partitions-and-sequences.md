# Partitions, sequences and large files

The features of this entry are not in the product. See [the removed features](removed-features.md).

Each of these features reuses a mechanism that already survives moves, failovers and restores, so none has a recovery of its own.

## Partitions

Applications partition a table to drop old rows and to name ranges of them. One row space for each partition would make `DROP PARTITION`
instant, but every cursor, lock, unique check, online copy and restore would have to merge spaces. Here the table keeps one row space, and the
partitioning is part of its definition.

**Invariant.** Every stored row maps to one partition of the current definition.

- A write evaluates the partition function like a check. A selection is a predicate on the same function.
- A change of the definition that could leave a row without a partition verifies all rows, with writers excluded.
- `DROP`, `TRUNCATE` and `EXCHANGE PARTITION` delete and insert rows in the transaction of the schema change. The change log therefore has the rows
  beside the statement, and a restore needs no knowledge of partitions.

The cost is a scan of the table for those three statements, and no pruning beyond what indexes give. The hash of `KEY` partitioning covers
MariaDB's stored bytes, which are reproduced only for integers and dates. Other keys are accepted, since only naming a partition shows the hash.

## Sequences

A sequence is a table without rows, whose `AUTO_INCREMENT` counter says how many of its values are used up.

**Invariant.** Between two restarts or cycles of a sequence, no client gets a value twice. A value is issued only under a durable reservation
of the counter. `LASTVAL` is a user variable under a name that no statement can write, so it travels with the session.

Two things went wrong. An autocommit `SELECT NEXTVAL` writes no row, so no commit stored its counter, and a crash repeated its values; it now takes a
reservation as a transaction does. And triggers and functions evaluate simple expressions without a statement, where `NEXTVAL` crashed the server.

## Grants on tables, columns and routines

They are stored with their login, and checked when a statement opens its tables, so a cached plan carries no right.

**Invariant.** A statement reads or writes a column only if a grant on the column, the table, the database or the account permits that.
An earlier release ignores the stored field, and so grants less.

## Large files of `LOAD DATA LOCAL`

The gateway must be able to repeat a statement on a new owner, so it keeps the whole file: in memory if it is small, and otherwise in an
unnamed file under the account's budget for cursors. The owner requests it in parts.

**Invariant.** Each attempt reads the file from its start, and at most one attempt commits. An open transaction that has loaded a large file
cannot be replayed after a failover, and gets error 1213.

## Formats

A table with partitions or an `INET` column, and a sequence, have format version 4, which earlier releases refuse.
