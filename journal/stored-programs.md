# Stored programs

## Problem

Recovery assumes that a request commits at most once, that one effect hash describes it, and that `SELECT`, `DO` and `SET`
never write. A procedure may commit any number of times, send results in between, and run for longer than an account stays
on one server. It must still take effect once, and a move must neither fail it nor wait for it.

## Invariants

1. A function or trigger is part of the invoking statement. All that it changes, in tables and in the session, is undone
   with that statement, covered by its effect hash, and stored in the outcome of its commit.
2. A request of a call commits at most once, and only in a step that follows from the state which the gateway had before
   the request, without reading anything.
3. A replayed request of a call must have the same effects in each step, and arrive at the same session state.
4. Each commit of an event contains the state before its request and its own outcome. A run without a record has either not
   started or ended.

## Options for a call

| Option | Verdict |
|---|---|
| Run the call again, skipping what has committed | Its reads would see its own commits and take other branches. |
| Make moves wait | An endless loop would block them, and a failover would still end the call. |
| Many commits in a request, each with the call stack in its receipt (`ddf8d20`) | It is a second recovery protocol. Against today's code it checked only the last step of a replay, lost the authentication, and needed eight rules for when to suspend. |
| One request for each statement | Correct, but a round trip and a read confirmation for each statement of a loop. |
| One request for each commit, and batches of the other statements | Chosen. The extra round trip falls on steps that wait for two disks anyway. |

The parser emits flat instructions, so a position is one number. Each SQL statement of a call is a *step*: an ordinary
statement of the session, with its own time, random inputs and effect hash. Expressions over local variables need no step.
Those that read the clock or a random number are steps, so that the instructions between two steps are a function of the state.

A request ends as *suspended*, and the gateway asks for the next one. `call_runner.h` lists the three kinds of request. By
invariant 2, a receipt needs only the step's ordinary outcome and the values that it has computed. `RequestMachine`,
`RecoveryMachine`, the journal and the reply confirmation are unchanged.

- Looking up a procedure counts as a read, since it may have been replaced before the request is repeated. The text of each running
  procedure is part of the state.
- Whether a query writes, through a function, is known only when it is bound. In the middle of a batch, it is then put off to the next request.
- A move in the middle of a batch first gives the gateway a suspension, so that its journal has the finished steps. The next request reports the move.
- Cursors and program text travel with the settings, which are sent only when they change. With the progress, a committing loop over a cursor would be quadratic.
  While they are the larger part, other changes of the settings, such as those of user variables, travel with the progress.
- The state is signed, because it decides which code runs with a definer's privileges.
- Error 1213 invites a retry, so a call that has committed and cannot continue closes the connection instead.

## Functions and triggers

They run in a nested `StatementFrame`. A query whose function may write buffers its rows until the commit, like `RETURNING`, so the
receipt holds the reply. Triggers are stored in their table's catalog entry, with format version 4: a table without any costs one
emptiness test, and trigger DDL takes the table's lock.

| Hazard | Decision |
|---|---|
| A handler catches a lock timeout, which no replay would meet | No handler of a nested program takes an error of the transaction. |
| A trigger opens its tables at the first row, after the statement has row locks, and deadlocks with `RENAME` | The statement first locks every table that its programs can reach. |
| A statement commits before or after it evaluates a function, as `SET autocommit` and `EXECUTE … USING` do | Only queries, data changes, `DO` and `SET` of user variables allow a function to write. |
| The first use of a temporary table ends the session transaction's statement, and with it earlier `GET_LOCK` calls | In a nested program, that savepoint is part of the statement. |

### Locks of programs

Invariant: a read in a program locks at least as it does in MariaDB, and a statement that uses a table sees one version of each routine.
The rules in `executor/read_locks.cpp` come from probing MariaDB 10.11 with `NOWAIT`, for each form of read, invoking statement and isolation level.

| Option | Result |
|---|---|
| Lock every read of a program | It blocks `SELECT … INTO`, cursors and read-only functions, which use the snapshot in MariaDB. |
| Shared locks for a table that the programs also change | Two read-modify-write functions deadlock, where MariaDB has opened the table for writing and waits. They take exclusive locks. |
| Only the statement lock for MyISAM tables | A plain `UPDATE` takes none, and the transaction's snapshot may be old. The reads also lock rows and gaps. |
| Statement locks in nested statements | They are unordered, and give error 1213. The outermost statement takes them all. |
| Wait for the statement lock like any other | Row locks outlast the statement here, so a transaction's second statement deadlocks with the holder that waits for its rows. The holder cannot proceed then, so the second statement runs without the lock. |
| Pin the catalog version instead of locking routines | The cache evicts programs, and reloads them from the current catalog. Routines get metadata locks, like views. |

All of these are ordinary row and space locks, so moves carry them and replay takes them again.

### Variables

An activation saves the variables that its exit restores, before the first statement that may assign one. The call's state carries them in
a new field that older servers ignore, so a call without such a statement has the same state as before.

## Events

An event has no gateway, so `EventRunner` plays one and keeps its memory in the account. One commit advances the timer and records the
run, with a random session id, so that a stored revocation names one run. Each commit of the body stores a checkpoint, and a last
one removes the record. A new owner imports the checkpoint as it would a gateway's state with a receipt.

Timers and runs have a space of their own, whose key count is in the store's checkpoint file. The store reports changes of that
space and of a copy's role, so the scheduler polls nothing: an idle account is one entry of a queue. The due time itself is not
in the checkpoint file, so each start or takeover opens the accounts that have events once, four at a time.

## Checks

`tests/unit/mysql_failover` injects a move, a lost reply and a takeover before each gate entry, pipeline call and flush of
scripts with triggers, functions and calls, and a move and a takeover before each of an event's. `test_program_recovery.py` does the like on real processes.

`test_online_schema_change.py` runs pt-online-schema-change under writes. The schemas of Sakila, and of Debian's Zabbix and Cacti packages,
were loaded into tenantdb, dumped and loaded into MariaDB by hand, with the same rows, definitions and programs as a direct load: 302 tables and
about 130,000 rows. Sakila was repeated later with its 47,273 rows and a move: all came back equal, and only the headers of its triggers were formatted differently. No test repeats that.
The differential seeds 910000 to 910224 ran 103,478 statements of the scenario `programs`, with one difference: MariaDB adds the error of `FETCH` or `CLOSE`
to the earlier conditions. Two guesses at the rule each left one or two differences in 100,000 statements: that such errors are always added, and that a function
which uses a table clears them. The rule is that they are added unless a statement or an expression has run since. With it, and a generator that no longer avoids
the case, seeds 950000 to 950224 ran 103,725 statements with no difference.
Also by hand: through a gateway of 0.1.0, triggers and functions ran on upgraded servers, and `CALL` got error 1235.

## What went wrong

- A recovered commit lost the rows that the step's functions had changed, so the call's count of affected rows was too low.
- A dropped account ran its events until its data was deleted, because the scheduler checked only for suspension. It now asks the router, as a session does,
  and asks again every 5 s while an event is due.
- A step for a procedure's arguments precedes the procedure. If the lookup failed only in the repetition, a handler's statement would have taken the stored outcome.
- The generator of the differential test avoids the documented differences, decimal `%` and `DIV`, and five defects of MariaDB: a handler's cursor is confused
  with one of the raising block, a block's handler hides an error of its `DEFAULT` from outer handlers, affected rows are counted twice, a trigger
  keeps a replaced function's result type, and a `BEFORE` trigger turns a subquery's NULL into 0 in a `NOT NULL` column.
