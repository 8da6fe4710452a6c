# Moving an account back to MariaDB

Export and rollback are not in the product. See [the removed features](removed-features.md).

An import could only be undone by losing the writes since its switch. With a [binlog](binlog.md) for each account, the importer's
copy, comparison and tail work in the other direction too.

## Invariant

1. MariaDB's logins are unlocked only after the commit of `kSwitched`. That phase is final, and from `kFenced` on the account is suspended.
2. The suspension begins and ends in the commit of a record's revision, so a delayed request changes neither.
3. `kSwitched` is committed only after every session has ended, the binlog has been applied to its end, and MariaDB's log is synced.
4. Nothing that the customer controls runs at MariaDB with more than the account's own rights, and no name is touched that the record does not own.

The decision is one compare-and-swap in the account's own log, so moves and failovers need nothing new.

## Reverse replication

The first plan was `CHANGE MASTER` at the old server. It outlives the command, but breaks 4. A replica's SQL thread has every privilege, and
the customer decides the DDL: a routine with `DEFINER = admin`, or `RENAME TABLE` into a neighbour's database. `replicate_wild_do_table`
covers neither, and one refused statement would stop the replica for good.

So no DDL is ever replayed. A changed table is created from its definition and copied again, as in an import. The cost is that the
old server is only as current as the last `--rollback --no-switch`.

## Applying rows

SQL statements would fire MariaDB's triggers, and it has no variable that suppresses them. Creating the triggers in the pause costs
about 8 ms each. `BINLOG` statements bypass triggers, and with them the seal, so the old tables can stay sealed while they catch up.

The first version sent a batch of such statements in one request. MariaDB 10.11 ran the first and silently dropped the others.
The comparison caught that. A request now has one statement with all events. That made MariaDB log the
statement's text as an annotation of each event, 37 GB in the first benchmark, so the session turns annotations off.

With one event for each row, MariaDB took 25 to 250 µs a row at load averages of 100 to 130, against a budget of 166 µs at 3,000 transactions
a second. A batch therefore merges each table's successive events of one operation. Order between tables does not matter, because
tenantdb's binlog has the rows of cascades and triggers, and turns foreign key checks off.

## The fence

| Option | Verdict |
|---|---|
| `LOCK TABLES`, and then a suspension | The suspension ends the lock's session too, and a waiting writer can commit before its own kill arrives. |
| Lock each login | Events continue, and the customer's main login can undo it. |
| A suspension that exempts the export's login | Chosen. The kill closes that login's connections too, so it reconnects within the pause. |

Unlike the import's table lock, this has no lease. A timer in the command ends it if MariaDB hangs, but a command that dies leaves it.

The export's login first had only `SELECT`, `SHOW VIEW`, `TRIGGER` and `EVENT`. `information_schema` then hid the routines, and the export
left them out without an error. It now has every privilege.

## Pauses

T16 asks for 250 ms. These are single early runs on 32 cores at a load average of 80 to 200, with 32
writers, durable MariaDB and two copies. No write was lost, and the two sides never both acknowledged one.

| Account | Commits/s reached | Import: clients' pause, ms | Rollback: clients' pause, ms |
|---|---|---|---|
| 200 tables, 40 MB | 950 | 326 | 656 |
| 200 tables, 40 MB | 890 to 2,090 of 3,000 | 430, 374 | 369, 433 |
| 480 tables, 60 MB | 880 to 1,010 of 3,000 | 543 | 797 |

The fence costs three commits and new connections. The killed transactions also leave counters ahead of their rows, and each of those
is an `ALTER TABLE` at MariaDB within the pause.

One further run was still in its rollback when its time limit ended it, and was not diagnosed. The tail is applied over one connection,
and `catching_up` took up to 8 s in the others, so it may not have converged at that rate.

With the [compound statements](import.md#the-tail-at-3000-transactions-a-second), three runs with 480 tables and 300 MB completed in both directions at load
averages of 100 to 160. The last two also had the merged events and the kept admin connection, and the third had a MariaDB that does not sync.

| Direction | Commits/s reached | Seconds to the switch | Clients' pause, ms | Its largest parts, ms |
|---|---|---|---|---|
| Import | 1,058; 1,158; 1,770 | 12.6; 12.1; 12.1 | 294; 446; 282 | `LOCK TABLES` 100 to 145, the last batch 26 to 86, counters 23 to 34 |
| Rollback | 2,937; 2,910; 2,767 | 7.7; 6.6; 9.7 | 197; 247; 299 | Opening the binlog again 46 to 70, counters 27 to 124, the fence 20 to 54 |

`LOCK TABLES` of 480 idle tables takes 7 ms of CPU time. The rest is its wait for the open transactions of writers that compete for a CPU.

One run of `import_account.py` at `36ca71f0` on an idle machine met the target. The import paused writes for 99 ms at 2,979 commits/s, and switched after 12.6 s.
The rollback paused them for 88 ms at 2,960 commits/s. No write was lost.
