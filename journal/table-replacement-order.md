# Keeping writes behind a table replacement

Online schema change tools swap a table with `RENAME`, and rely on the writes that wait behind it reaching the new
table. The order of a lock's queue was only in the owner's memory. After one `kill -9`, rows reached the retired table
in 11 of 12 failovers. `TRUNCATE` and `CREATE OR REPLACE TABLE` deleted such rows.

## Invariant

A *table replacement* is `RENAME TABLE`, `TRUNCATE`, or `CREATE OR REPLACE TABLE` without a query. Once the record of its
wait is durable, either no conflicting statement that was behind it gets the lock first, or the replacement fails.

## Options

| Option | Result |
|---|---|
| Gateways name interrupted DDL in their reports, and the replay barrier waits for it | Not built. The barrier opens 20 ms after the first report, so a second gateway that is a little later loses the order. The gateway would also have to parse statements. |
| The owner tells each waiting writer's gateway what it waits for | Not built. It needs a message within a request, and misses writes that arrive after the failure. |
| The owner commits the positions of waiting replacements | Chosen. It costs two small commits for a replacement that waits, and none otherwise. |

The record is one row in space 14 of the system database, which earlier releases ignore. A new owner turns it into the
`LockReservations` that moves already use. Only the affected tables wait. The reports that a gateway sends for
its unresumed sessions extend a reservation, and so does each batch of the restarted statement, for at most 30 s.

A reservation must end, since a dead gateway cannot be told from a paused one. That had been the argument against any
fix. It only shows that the writes must proceed: the replacement can still fail. The record therefore lists the last
1,024 sessions whose reservations have expired, and the restarted statement gets error 1205.

A background task commits the record after the statement has joined the queue. Committing first would delay the join by
a sync, while tools release their `LOCK TABLES` as soon as the process list shows the `RENAME`. So an owner that fails
within one commit latency of the wait's start, or whose disk refuses even deletions, leaves no record.

## Deadlocks

A victim releases its locks, so a swap must not be one. The search now returns the whole cycle, and the victim is its
cheapest member: a statement that restarts unnoticed, then an ordinary transaction, then a finished table copy, and last a
replacement. MariaDB also fails the reader. Of two replacements in one cycle, one still restarts.
