# A binlog for each account

The binlog is not in the product. See [the removed features](removed-features.md).

A customer could not replicate an account or capture its changes, and an import had no way back. The change logs already
have full row images, so the binlog is a translation at read time. The commit path is unchanged.

## Invariant

1. The events of sequence `s` are a function of the commit `s` alone. Every copy and the archive give the same bytes.
2. Only applied commits are translated. They are final, so no failover can withdraw an event.
3. A stream has exactly one group for each sequence after its start, in order. What the account's databases do not show is an empty group.
4. A replica that has the account's contents at `s - 1` and applies that group has the contents at `s`, or stops with an error.
5. A position names its history. If that may differ from the owner's, or if a commit is missing, the reader gets error 1236.

There is no new protocol between servers. A request for events is a read that carries its own cursor, and the gateway
forwards nothing of a reply until all of it has arrived. By 1, repeating a request on any owner is harmless.

## Positions

A replica adds up event sizes, so an offset must count real bytes. Storing byte offsets would put the translation into the commit.

| Option | Verdict |
|---|---|
| One file for each commit | A replica starts a new relay log at each rotation. |
| A fixed stride of offsets for each commit | A larger commit runs into the next one's offsets, and a reconnection inside it is ambiguous. |
| Files at fixed sequences | `SHOW MASTER STATUS` would have to translate the current file. |
| A file begins at every sequence, and runs on until the reader rotates | Chosen. Any position is a pure function of the history, and `SHOW MASTER STATUS` costs nothing. |

Two readers can thus have different names for one point. Rotating each second makes them agree, which `MASTER_POS_WAIT()` needs.
A change of the translation's bytes must also change the file names' prefix, since replicas keep offsets across upgrades.

The server id includes the epoch's recovery count. A position from before a recovery is refused even if its commit survived.
Accepting it when the commit's own epoch is old enough is wrong: a second recovery can bring back another copy's commits.

## Net changes

A commit has each row's net change in key order. No order need satisfy the unique keys, as when two rows swap values.
Deleting all old rows and inserting all new ones always works, but makes every update unreadable for change capture.
So only updates of unique values are split, and only if a table has several. That needs a count before the first event,
and a staged commit does not fit in memory, so the translation reads a commit up to five times and skips the passes that have no work.

## DDL

Replaying every statement's text fails for `CREATE TABLE … SELECT`, for `LIKE` a temporary table and for implicit definers,
and a restore has no text. Deriving everything from the catalog fails for `ALTER TABLE`, whose copied rows are in earlier commits.
So the statements that keep rows store their text and session context, and all else is derived. The context follows the old
annotation's bytes, which release 0.3 ignores.

A statement's text can begin inside an executable comment and end outside it, so it is rebuilt from its tokens.

Two wrong guesses showed on the real replica. `SHOW CREATE TABLE` prints a foreign key's implicit index as an ordinary one, which a
later `ALTER TABLE` then no longer replaces, so it is left out. And a view without a `DEFINER` gets an empty one in the replica's thread.

MariaDB 10.11 applies several DDL statements and rows within one GTID group, so a restore needs no further sequence numbers.

## Slow readers

The reader's task runs on a bulk loop, one batch of 512 KiB ahead. Keeping the stream open costs a pin on the history. Opening it
for each batch would list the archive each time. So the task ends after 30 s without a request, or when a pin holds
more than retention allows, and the next request starts a new one at the cursor.
