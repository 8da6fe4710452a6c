# Restoring in place

## Problem

Taking one customer back to before a mistaken statement needed a restore under another name, a dump,
and a reload with the customer's password. It also needed a snapshot once retention had removed the
account's first commit, which is true of every account older than a week.

## How the earlier state becomes live

| Option | Verdict |
|---|---|
| Replace the copy's files | Rejected. It forks the history: positions repeat, the standby must be rebuilt, and the later commits are lost. |
| Commit the inverse of each later record | Rejected. It would write to dropped spaces, erase the table versions that decode the change logs, and roll back logins and counter reservations unless each were filtered out. |
| Compare the earlier state with the live one table by table, and commit the differences | Chosen. It is an ordinary transaction, so atomicity, replication, change logs and `verify` need nothing new. |

Tables are matched by name. One with an equal definition is merged key by key under a lock that admits
plain reads. Any other is removed and created again in new spaces.

The restore erases keys instead of dropping spaces or databases. A drop has no before images, so
otherwise a restore could not be undone from recent history. The costs are a commit as large as the
removed rows, and an empty database identifier for each database that a restore removes.

## How the earlier state is obtained

| Source | Cost | Used when |
|---|---|---|
| Hard links of the live files, plus each key's first before image after the target | The later commits | By default |
| Replay from the empty account | The whole history | A later commit dropped a space, and the whole history is retained |
| Replay onto an uploaded snapshot | The upload and the commits up to the target | `--snapshot` is given |

## Locks

The transaction that closes a cycle is the deadlock victim, and a restore that locks many tables under
load often is that one. It therefore retries up to 100 times, and first locks the tables at which it
deadlocked most. The guess was that transactions with random lock orders would still starve it. They
did not: with 2 or 8 sessions that each updated two of four tables in random order, 24 of 24 restores
succeeded, the slowest in 0.56 s. So the lock table got no priorities.

## Figures

One run each, with two copies, on a busy shared machine, so they show only the order of magnitude. The
table had 1,048,576 rows and one secondary index, 141 MB in all.

| Statement undone | Duration of the command |
|---|---|
| `DELETE` of one row | 3 s |
| `DELETE` of all rows | 13 s |
| `DROP TABLE`, by replaying the whole history | 25 s |

The comparison scans unchanged tables too, while writers wait. Skipping the spaces whose checksums are
equal would remove that cost; it has not been tried.

## A stall that follows the difference

The restore compared every row while it held its table locks, so undoing one row in 100 MB stalled writes for 4 s. It now compares without locks, against
an engine snapshot, and remembers the keys that differ. It adds the keys that later commits write, from the commit stream, once before and once after it has the locks.
Under the locks it reads only those keys. Taking the keys from the log alone would avoid the scan, but a snapshot file may have no log that continues it.
Beyond 64 MiB of keys, the largest space is scanned under the lock as before, since its difference then dominates anyway.
In one run on a loaded machine, with a million rows and one writer, the longest write took 1.8 s on 0.3.0 and 65 ms with this change. The whole restore took 1.9 and 2.5 s.

`--table` and `clone` are the same commit with another selection. Views and foreign keys are stored without their own database's name, so a clone needs no rewriting.
I wrongly assumed the same of programs, which are stored as text: a cloned trigger wrote into the original. Rewriting cannot tell `shop.x` the table from `shop.x` the column, or look into
dynamic statements, so such a clone is refused, and events are cloned disabled.
