# Sessions after a failover

## Problem

At `24c602a`, a failover closed every connection whose commit was in flight, and every open
transaction got error 1213. PHP applications retry neither. The paths around that also misled
clients: `COM_PING` cleared the in-transaction flag, so a connector skipped its `COMMIT` and reported
success; `ROLLBACK` acknowledged the loss of locks and temporary tables; and an `AUTO_INCREMENT` value
that only an open transaction had seen was issued again.

## Finding a commit's outcome

| Option | Result |
|---|---|
| A row per session in the system database | Rejected on paper: a second record and an engine write for each commit, and rows to collect for each PHP request. |
| A table of outcomes in memory, kept by every copy as it applies records | Rejected on paper: at 20,000 connections/s and a horizon of 30 s it has 600,000 entries, and it must be stored with each flush to survive a restart. |
| A receipt of about 20 bytes in the commit's record, searched in the change logs on demand | Chosen. Nothing is done at apply time, and it survives restarts and further failovers. |

The search needs a lower bound. Each reply carries the newest final sequence; any later receipt of the
session belongs to the request in flight, so no request number is needed. A session that has been idle
for 2 s renews its bound with one round trip, which keeps the search short. Sessions that recover
together share one pass.

- **Multi-statement commands.** A receipt would have needed the undelivered replies and session changes
  of all earlier statements. The gateway instead asks for each statement separately; the owner keeps
  the text. That costs a forwarded command one round trip per statement.
- **A statement that commits and then goes on** (`BEGIN`, `COMMIT AND CHAIN`, DDL in a transaction)
  stores an empty outcome. It then runs again on an empty transaction.
- **An absent receipt proves nothing while the old attempt can still run.** The resumption ends an
  earlier instance on the same server and waits for it, and a delayed one is refused by its number.

## Open transactions

| | Replay from the gateway | Streaming to the standby |
|---|---|---|
| Work per statement | Hash the reply; copy the request at the gateway | Encode, send and import writes and locks: about the cost of replicating the commit again, and for reads too, since they take snapshots and locks |
| Latency per statement | None | A round trip to the standby before each reply, or else the newest statements are lost and need a replay after all |
| Restart, one copy, a broken link to the gateway, a second failure | Covered | Not covered |
| Named locks, table locks, temporary tables | [Restored](#locks-and-temporary-tables), tables up to 64 KiB | Could be kept at any size |
| Time at the takeover | Runs the statements again | None |
| Failures under contention | Late replays | None |

Only replay was built in full. [A patch](../experiments/transaction_streaming.patch) for `f2e45c0` gives a lower bound
on the cost of streaming: it removes the traces and the journal, and makes each writing statement wait for a round trip to
the standby. It encodes, sends and imports no writes. These are three alternating runs of `bench/run standard --loads
transactions --systems tenantdb --gateway --cpus 2 --scale 0.4 --seconds 15` on one 8-core virtual machine:

| Open transactions | Transactions/s | Change of the median |
|---|---|---|
| Lost in a failover | 6,784; 6,795; 6,493 | |
| Replayed | 6,256; 6,250; 6,379 | -8% |
| Streamed, round trips only | 5,919; 5,842; 5,777 | -14% |

**Equal replies are not enough.** The first design accepted any replay whose replies matched. But take a
transaction that locks a parent row and then sums its children from a snapshot. If another transaction
takes the lock and adds a child before the replay, every reply still matches, and the sum is stale under
a lock that should have protected it. So receipts also record lost locks: the first commit of an owner
without a hand-over, and the first after a transaction was dropped, say so. A replay that restores a
snapshot under locks fails if such a receipt follows the session's last reply.

**The barrier.** A waiter that reaches the new owner before the lock's holder would make the holder's
replay fail. The new owner cannot know which gateways will come, so it holds statements for 20 ms, and
longer only while replays that gateways have announced are running.

At first, sessions on the owner itself recorded nothing, since their connections die with the process.
But they outlive a pause, a partition and a takeover by mistake, so they now take the same path.

One wrong guess: a metadata lock counted as a lock that a snapshot relies on, whenever another
session's `LOCK TABLES` had sent it down the slow path. The stricter history check found read-only
transactions failing with 1213 in five of six scenarios.

A second one: a result could continue only between packets, so a dump of large rows was disconnected
in most failovers. Each forwarded piece of 256 KiB now has its own hash.

## Locks and temporary tables

These outlive transactions, so the replay journal does not cover them.

| Option | Result |
|---|---|
| Keep every statement since the first `CREATE TEMPORARY TABLE` | Rejected on paper: `INSERT ... SELECT` reads newest versions under locks that are long gone, and its reply shows only a count. |
| An image of the named locks and temporary rows in the session's state | Chosen. Each changing statement sends it whole, so it is limited to 64 KiB. |

Temporary rows are private, so restoring them is always exact. A lock is exact only if nobody had it in between. The
receipts of lost locks prove that for commits, but a session can take a named lock, work outside the database and release
it without any commit. So the first use of a named or table lock after a loss now commits a receipt by itself. Restoring
only behind the barrier would not do: the former owner may have dropped the session and granted its lock before it failed.

The rule is coarse, since any commit before the restoration loses the lock. The barrier normally prevents that. A plain
read of a table that was locked for writing leaves no receipt; it cannot change what the holder sees.

## Auto-increment values

| Option | Result |
|---|---|
| Store the counter at rollback and at an empty commit | Misses the crash with an open transaction, whose replay needs its ids. |
| Reserve in the database's own change log | Uncommitted work would take positions there, against P1. |
| Reserve in a row of the system database | Chosen. The statement waits for it as it does for a commit that it has read. |

The first reservation of a table is exact, so a rarely written table never has a gap. Later ones extend
8, 64, 512 and more values ahead while they are used up within 10 s. An idle account returns what is
left before it closes, and a move carries the exact counters.

## Cursors

A cursor at the owner would have to be carried by moves and rebuilt after failovers. MariaDB also
materializes the whole result, so the gateway stores the encoded rows, beyond 1 MiB in a file. Tests
compare the packets with MariaDB's, and run PHP's mysqli. MySQL Connector/J itself was not available.

## Measurements

### Contended transactions

`bench/run replay-kill replay-pause --scale 0.2 --connections 400 --cpus 4 --seconds 230 --repeats 1
--set pin_threads=false` at `045deaf`: 4,000 transactions/s through two gateways, a fifth of the standard
load. Every table matched the acknowledged writes.

| Faults | Moves | Commits recovered | Transactions replayed | Client errors |
|---|---|---|---|---|
| 51 kills | 489 | 312 | 651 | 0 |
| 52 pauses | 344 | 432 | 1,551 | 0 |

The machine had 32 CPUs at a load average of 50 to 110, so its times say little: the slowest client waited
0.7 s and 13.7 s. In a second run of 40 pauses, also without an error, the waits of up to 5 s built up
and drained over many seconds, as a backlog does.

At the full 20,000 transactions/s, `bench/run replay-kill --cpus 5 --seconds 22` ran three times for each of two commits,
alternately, on an otherwise idle 32-core virtual machine:

| Commit | Kills | Moves | Open transactions | Error 1213 | Other errors |
|---|---|---|---|---|---|
| `b09e72d` | 12 | 138 | 1,417 | 5 | 0 |
| `f2e45c0` | 12 | 155 | 1,383 | 1 | 0 |

The later commit reached 19,450 to 19,890 transactions/s, and its slowest client waited 4.4 to 7.2 s. That is probably
a backlog: the busiest database needs 2,300 transactions/s from 16 rows, or 7 ms for each, and the median took 7.5 to
9 ms. On separate machines with a slower network, the same load reached 13,400/s, without an error in two kills, two
pauses and two partitions.

### Cost to ordinary commits

The target was 5%, and **it was not shown**. The commit before this work (`04eb647`) ran against that
commit plus receipts, reservations and replay, with
`bench/run standard --loads autocommit transactions --systems tenantdb --cpus 4 --seconds 8`, alternately
on an otherwise idle 32-core virtual machine. Commits per second:

| Load | Before | After | Change of the median |
|---|---|---|---|
| Autocommit | 50,300; 53,300; 52,200 | 45,300; 48,600; 41,300 | -13% |
| Autocommit, `--gateway` | 67,700; 66,800; 61,000 | 57,000; 57,500; 48,300 | -15% |
| Transactions | 19,600; 17,200; 18,800 | 16,200; 17,000; 11,000 | -14% |
| Transactions, `--gateway` | 28,000; 25,700; 26,300 | 24,900; 27,200; 19,100 | -5% |

The host was busier during the third pair. Two other observations disagree about autocommit, and the
difference is unexplained. A profile of the owner puts about 3% of its time in the new code, Protocol
Buffers included. And the two builds, run side by side four times on a busy machine at `--scale 0.3`,
used these mean CPU microseconds per commit:

| Load | Before | After |
|---|---|---|
| Autocommit | 83 | 82 |
| Autocommit, `--gateway` | 64 | 65 |
| Transactions | 392 | 473 |
| Transactions, `--gateway` | 361 | 351 |

Runs this short overstate the cost to transactions: each of the 10,000 tables takes its first two or
three reservations within them, an estimated 15% more commits. Starting with a reservation of 32 would
halve that, at the price of a gap in every recently written table after a crash. It was not tried.

[A later comparison](loop-scheduling.md#the-cost-of-surviving-a-failover), with less noise, found 3% and 7 to 11%.

### Planted defects

`tests/simulator/run_defects.py` has seven defects in this code. The recorded history of the `failover`
scenario detected six: an ignored outcome, an earlier commit's outcome, replies that are not compared, a
new snapshot, a new random seed and an ignored reservation. A directed test detects the seventh, a
snapshot that is restored after its locks were lost.
