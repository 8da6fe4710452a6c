# Importing from MariaDB

The documented import was a dump. Tried under load, it missed 810 of 814 concurrent writes. The target is a pause
of at most 1 s, no lost write and compared contents, on a source whose other 2,500 databases keep writing.

## Where it runs

The importer is a client in the command's process, and writes through SQL as the main login. A job inside the
server would outlive the command, but would put libmariadb and the source's password into every server, and need
its own hand-over at a move. As a client it gets moves, failovers, limits and change logs for nothing. The server's
only part is a record with a revision, whose commit decides the switch. The binlog position is a row in the account,
so that it commits with the rows that it describes.

## One position for several connections

| Option | Verdict |
|---|---|
| `FLUSH TABLES WITH READ LOCK` | Stops the neighbours |
| `LOCK TABLES … READ` on the account | Makes multi-table transactions deadlock victims before the switch |
| A position for each connection | The binlog omits cascades, so tables with foreign keys need one position |
| Start all snapshots at once, and repeat until their positions are equal | Chosen. It takes no lock. Every 20 attempts, one connection fewer suffices, so it ends on any server. |

MyISAM has no snapshot, but no cascades either. Each range of 8 MiB is read under a lock at a position of its own,
and the tail applies a row only to a range that was read before it.

## The fence

| Option | Stops `root` | Survives the command and a restart | Time |
|---|---|---|---|
| `read_only` | No, and stops the neighbours | No | |
| `LOCK TABLES … WRITE` | Yes | No | Milliseconds |
| `ACCOUNT LOCK` and `KILL` | No | Yes | Milliseconds |
| `RENAME TABLE` | Yes | Yes | One DDL statement's syncs for each table; the old copy becomes unreadable |
| Triggers that signal an error | Yes | Yes | 25 ms for each table |

No option suffices, so the switch uses three in turn. The table lock comes first because giving up is harmless:
everything slow happens under it, and `wait_timeout = 1` turns it into a lease. The locked logins make the
decision durable. The triggers then stop an administrator's tools, which would otherwise write to a dead copy.

The first version waited for the triggers: 1.2 s for 48 tables, and 60 s for 480 on a busy disk. A script that
redirects the application after the command ends would have added that to the outage. The seal is now one compound
statement, which MariaDB completes under the table lock after its client has gone. Triggers that are installed
earlier and test a flag would close the last window, a restart of the source during the seal. They were rejected
because they need an exclusive lock on each table while the account serves, and stay behind after a failure.

The account's own triggers were first created under the lock, because the binlog already has their rows. 200 of them
made the pause 1.5 s at a load average of 100. They are now created earlier, and the import's sessions do not run them.

## The state after the fence

Invariant: before `kSwitched` commits, every writer of the source has stopped, the copy has the state that was read after
that, and no statement of the opening can fail for a reason in the data.

Under `kFencing` the import locks the logins, disables the events, and closes sessions until two listings in a row have none.
Then it reads the grants, each event's last run and the rest of the binlog. Every path out of `kFencing` enables the events again.

| Problem | Chosen | Rejected |
|---|---|---|
| The process list shows a routine's definer | Close the definer's active sessions in the routine's database | All of the definer's sessions: those of `root` everywhere. `performance_schema` is off by default. |
| The fence's `ALTER EVENT` is in the binlog | Ignore it by its connection id | `sql_log_bin = 0` hides it from the source's replicas |
| An event's last run | Enable it under `SET timestamp` after that run | Waiting for a second fails if the clocks differ |
| An expired event is dropped on creation | Create it with `PRESERVE`, and then alter that | Only ignoring error 1539 loses the definition |

## The switch under changes and faults

`test_switch_matrix.py` imports an account with two writers and a recurring event, and disturbs it just before one of the switch's requests, of which there were 38 in these runs.
The 25 disturbances are writes, DDL and login changes by the customer or an administrator, a reset or rotated binlog, an expired table lock,
a killed or interrupted command, reset connections, restarts of either side, a failover and a move. A test checks that the list has every request.

The first full run passed 915 of 925 cases. The other ten were the test's mistake: a killed source forgets the counter of a rolled-back insert, so
the destination's was higher. A later commit now makes that counter durable. The second run passed all 925, in 17 minutes with three workers.

Each of the 13 checks fails on a state that is falsified for it. One build with five planted defects showed each in the cases that aim at it: ignored
late changes of logins, ignored late DDL, an unreported late write, a surviving session in a routine, and an event that restarts too early.

## A continuous binlog

Invariant: from a table's comparison to the switch, the binlog has not been reset. Each attempt compares every table again, so
the proof need not be stored; stored positions only have to precede the binlog's end.

The proof is that `Com_reset` is unchanged, which costs one query. That counter includes `RESET QUERY CACHE`, so after a change the proof is
that the round's first file is older than the round. `BINLOG_GTID_POS` scans a whole file, too slow for the pause, and
a binlog that has grown again can repeat both a position and a GTID. The check for late writes compares the file's time with the record's
new `switch_time`, which is 0 in older records.

## One repair for everything

DDL, statement-format writes, partial row images, XA, `ROLLBACK TO` in the binlog, a purged binlog, a missing row and a
failed comparison all discard the table's copy, and the next round copies it again. Replaying DDL would save that
copy, but needs each intermediate definition to decode rows. The tests of the tail therefore assert that no table
was copied twice; otherwise the repair would hide every decoding bug.

Rollbacks to savepoints are the exception, because an application can have them in every request. Their rows are removed from the unsent batch,
which may grow to 4 MiB while the group has a savepoint. Savepoints at the destination would cost round trips for each, and would release the batch's own.

## What went wrong

- libmariadb 3.3 misreads the file name and the offset of each rotation but the first. With the wrong offset, the tail
  believed that it had passed its target, and stopped early. The comparison noticed; the check for late writes did not.
  Rotations are now decoded here, and an event must end exactly at the target.
- The library rejects compressed row events without checksums, so that combination is a blocker.
- `SHOW CREATE TABLE` writes `?` for an emoji in an `ENUM` member or a default. The comparison used ordinals, and would
  have passed. The values are now queried, and the comparison has the names too.
- `SHOW MASTER STATUS` can be ahead of a later snapshot, for as long as a commit waits for a semi-synchronous replica.
  A tail that started there would skip that commit. Found by reading, not reproduced.
- `CREATE TRIGGER` needs `SUPER` while the binlog is on. A test with exactly the documented privileges found that.

## Speed

The source delivers the `employees` sample, 3.9 million rows in 160 MB, in 0.25 s over eight connections. The
destination's `INSERT` path is the limit. These are single runs on a 32-core machine at a load average of 30.

| Connections | Statement size | Copy of `employees` |
|---|---|---|
| 2 | 512 KiB | 15.0 s |
| 4 | 512 KiB | 11.6 s |
| 8 | 512 KiB | 10.1 to 12.9 s |
| 8 | 128, 48 and 16 KiB | 13.6, 22.1 and 20.5 s |

With eight connections, 21% of the server's samples spin on the account's lock table and 13% yield from it. Another
19% look for a duplicate of each key. The guess that smaller statements would relieve the lock table was wrong.
A loader that skips row locks and those reads would remove about half of the work. It was not built: the copy pauses
nobody, and the before images in the change log depend on those reads.

The tail applied an update of 400,000 rows in about 4.4 s, over one connection. `--check` of 2,500 databases with one
table each took 3 s.

On an idle 32-core machine at `f12c49d`, three runs each, with 1,000 transactions/s on the account and on a neighbour:

| Row size | Seconds to the switch | Seconds of a dump | Client's longest gap, ms |
|---|---|---|---|
| 1,000 bytes | 5.45, 5.56, 5.38 | 11.91, 12.10, 12.50 | 83, 92, 87 |
| 100 bytes | 15.15, 16.03, 15.29 | 33.74, 38.32, 37.41 | 91, 87, 88 |

Earlier runs on overloaded machines took up to 36 s, with the source down to a third of its rate, and pauses of up to 0.7 s.

## The tail at 3,000 transactions a second

With the standard move's account and a standby, `import_account.py` never converged on an idle machine. The tail already put thousands of
source transactions into one request and one commit. But the gateway runs each statement of a request separately, and each waits for the
standby's [confirmation](read-confirmation.md). A profile showed mostly wake-ups. The figures are microseconds for each one-row
statement, in batches of 200 to 12,800, on a machine at a load average of 70 to 90.

| Batch | Elapsed | Owner's CPU | Verdict |
|---|---|---|---|
| Separate statements | 68 to 319 | 32 to 178 | The load needs less than 166, and a real network adds its round trip. |
| One compound statement, with `SELECT ROW_COUNT()` after each step | 429 to 712 | 240 to 395 | Each result set suspends the call. |
| One compound statement, with `IF ROW_COUNT() <> 1 … SIGNAL` | 25 to 41, and 99 for the first | 25 to 46 | Chosen |
| One confirmation for all statements of a request | | | Not built. It changes the server's protocol for one client. |
| One multi-row statement for each table; a connection for each table | | | Not built. The first reorders rows under unique keys and cascades, and the second needs a position for each table. |

Invariant, unchanged: a batch commits with its position only if each statement has matched exactly its rows, without an unexpected warning.
A compound statement does not tell which step failed, so a failure rolls back to a savepoint and repeats the batch as separate statements.

Each commit of the record within the pause took 30 to 46 ms on that machine, with two reads of etcd and a new TLS connection.
The command now keeps its connection to the owner, and looks the owner up only after an error.

## Public schemas

Sakila, `employees`, Northwind, Chinook, phpIPAM, ZoneMinder, Cacti and Zen Cart were loaded into MariaDB and imported.
Three of them need stored programs. The trial changed one thing: naming a system database produced a blocker for each
of its tables, and now produces one.

## The port to 0.4.0

Everything above was built and measured on `ddf8d20`, which was never released. The port changed these things:

- Stored programs and spatial types do not exist on this line, so they are blockers. A program is refused explicitly, and not
  by the trial: once `CREATE TRIGGER` parses, the trial would accept it, and the tail would run triggers whose rows the binlog
  already has. `ddf8d20` has the session variable that suppresses them, and the hand-over of events.
- The source's login needs `SUPER`, and its password went over unverified or no TLS. The default is now `verify_identity`.
  Without verification, libmariadb 3.3 treats `MYSQL_OPT_SSL_ENFORCE` as a preference. So `--ssl-mode required` first reads the
  server's capabilities with a login that has no credentials, and then checks each connection's cipher.
- `--check` missed logins that start with another account's name.
- The test of DDL at the start of the tail never ran its DDL: an idle account's binlog is first read after its logins are locked,
  and the callback failed in a thread. It now writes a row first, and asserts that the DDL's view arrives.
- A source in Berlin shifted `NOW()` by an hour, with only a warning. The account now gets the source's default variables.
  Most sources have `time_zone = SYSTEM`, and report only an abbreviation such as `CET` or `CST`. The import therefore asks for the
  source's offset on both sides of every transition in tzdata, and takes the first zone that agrees with all of them.

## Stored generated columns

An independent test wrote `HOUR(ts)` into a `STORED` column from a session in another time zone, after the table's comparison.
The tail let tenantdb compute the value again, and the import completed with 7 instead of 12. Each applied row of such a table
is now followed by a statement that matches it only if the computed values equal the binlog's.

## Namespaces

Invariant: a gateway finds a login only in its own namespace, and an account claims its logins only in its own. The one exception is
the main login, which the account's creation also claims in the default namespace.

The namespace is a key in the account's system database, and the directory's login keys get it as a prefix. A field in the account's
record would also have needed the copies' labels, the archive and the rebuild to carry it, and all three already read the logins from the
account itself. The separator is a control character, which `CREATE USER` and the handshake both refuse.

## Host names

Panels grant to `localhost`, to the server's name and to the names of web servers. Resolving each connection at its gateway would put DNS
into every page load. The owner now resolves an address only if a login with a name pattern precedes the best match by address, and never
a loopback one. A name that the resolver has confirmed before outlasts a silent name server. Resolving the grant's name instead would be
simpler, but cannot match `%.example.com`, and lets a customer choose what the servers look up.

## A whole server

The server's checks, its default variables and the trial store are prepared once, and each account is then an ordinary import with its own
record. So resuming needs no further state. A job waits for its account's seal, which would otherwise leave one source connection for each account.

One run on 32 cores at a load average of 130 to 180, with 16 jobs, durable MariaDB and two copies: 2,500 databases of two tables in 352 s,
all rows equal, no retry. The pause was 424 ms in the median, 887 at p99 and 1,083 at most. Each switch reads all 2,500 logins again under its
table lock, which is the first thing to measure on an idle machine. With batches as compound statements, at a load average of 20 to 90, databases of four tables took 151 s, with all rows equal
and pauses of 75, 300 and 426 ms.
