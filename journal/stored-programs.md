# Stored programs

## Problem

Recovery assumed that a request commits at most once, and that `SELECT`, `DO` and `SET` never write. A
procedure may commit any number of times, send results in between, and run for longer than an account stays
on one server. It must still take effect once, and a move must neither fail it nor wait for it.

## Options for a call

| Option | Verdict |
|---|---|
| Run the call again, skipping what has committed | Its reads would see its own commits and take other branches. |
| Make moves wait | An endless loop would block them, and a failover would still end the call. |
| One request per statement | Correct, but a round trip to the gateway for each statement removes the point of a procedure. |
| Keep the call stack as data, and store it with each commit | Chosen. |

The parser emits flat instructions, so a position is one number. Each SQL statement of a call is a *step*:
an ordinary statement of the session, with its own recorded time and random inputs. Expressions over local
variables are bound once and need no step.

Each commit's receipt holds a checkpoint: the stack, the session's state and the step's outcome. It refers by
hash to the procedures' text and to the values of 1 KiB or more that the gateway has. A new owner takes the
last receipt, or else the gateway's state. The encoding is signed, because it decides which code runs with a
definer's privileges.

A request ends as *suspended*, and the gateway sends it again, wherever the gateway needs the state:

| Point | Reason |
|---|---|
| Before and after a result set | Rows that the client has are repeated and compared, which must not repeat a commit. |
| Before a transaction that follows another, if the state is at most 1 MiB | A replay starts at a request. Each suspension sends the whole state, so a loop over a larger cursor would be quadratic. |
| Before a commit after 16 KiB of new values | Receipts stay small. |
| After 64 KiB of inputs, 256 KiB of checkpoints or 2^20 instructions without a step | Memory is bounded, and the gateway notices a new route or a closed client. |
| At a move, after the request's first step | "Not the owner" must mean that the request had no effect. |

Error 1213 invites a retry, so a call that has committed and cannot continue closes the connection instead.

## Functions and triggers

They run in a nested `StatementFrame` of the invoking statement, and share its undo. A query whose function
may write buffers its rows until the commit, like `RETURNING`, so the receipt holds the reply. Triggers are
stored in their table's catalog entry: a table without any costs one emptiness test, and trigger DDL takes the
table's lock.

## Events

An event has no gateway, so the account holds its state. One commit advances the timer and records the run,
each commit of the body stores the checkpoint in that record, and a last one removes it. Timers and runs
have a space of their own, whose key count is in the store's checkpoint file. A server therefore knows
which accounts have events without opening any.

## Cost for other statements

Instructions of the whole server per statement under callgrind, over 2,000 statements. The writes' counts also
depend on the shape of the memtable.

| Statement | `09e5b79` | `63c0cf2` |
|---|---|---|
| `SELECT` by primary key | 32,319 | 32,630 |
| Sum of 100 rows | 259,558 | 259,929 |
| `UPDATE` | 42,172 | 42,846 |
| `INSERT` | 35,934 | 34,599 |

## Public programs

Sakila loads, its routines and triggers give MariaDB's results, and its dump loads in both directions. Of 542
test scripts of common_schema, 436 give MariaDB's output, and 104 need the unsupported XML functions. One prints a
connection id, and one reads `FOUND_ROWS()` after `INSERT … SELECT`, which only MariaDB sets.

## What went wrong

- A suspended request may have no packets, and the reply trace was only updated per packet. Such a
  transaction could not be replayed. A test that kills the owner continuously during long calls found it.
- An event's sink could not encode rows, so a move abandoned a run whose last commit had returned some.
- A value was converted to its variable's type after the step had committed, so an out-of-range result kept
  the function's writes. The differential test found it.
- The generator avoids the documented differences, decimal `%` and `DIV` (the scale of a zero and an error number
  differ), and five defects of MariaDB: a handler's cursor is confused with one of the raising block,
  a block's handler hides an error of its `DEFAULT` from outer handlers, affected rows are counted twice, a trigger
  keeps a replaced function's result type, and a `BEFORE` trigger turns a subquery's NULL into 0 in a `NOT NULL` column.
