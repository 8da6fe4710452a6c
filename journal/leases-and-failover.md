# Leases and failover

[Read confirmation](read-confirmation.md) and [probes](fast-takeover.md) have replaced this design.

## Problem

A server with 250 accounts must fail over within 2 s, a replaced owner must never answer a read, and
the cost per server must not depend on the size of the fleet or on etcd being up.

## Options

| Option | Verdict |
|---|---|
| etcd leases | Not built. The shortest is 2 s, a leader change restarts it, and an etcd outage would stop every owner. |
| A lease per account | Not built. Heartbeats would carry every account's epoch, 20 times a second. |
| A lease per link, covering the feeds attached to it | Built. A heartbeat is two fields, whatever the number of accounts. |

A lease per link needs a way to revoke one account. The first draft put a list of revoked feeds into
each heartbeat reply. It turned out to be unnecessary: a standby takes over only when the whole link is
silent, and attach and detach messages travel in order on the link, of which a server accepts one per
peer. In the one remaining case, an owner replaced by another's write, the standby closes the link.

Each account has an actor, so no state is locked across a directory call. 250 actors that take over at
once would send 250 etcd transactions, so their requests are batched as in group commit: four in
flight, up to 25 records each. A lone request, such as a cutover's, is never delayed.

## Lease length against false failovers

Five two-server clusters ran side by side for 240 s, each with one client that committed about 70 times
a second. The 32-core host was running compilers and other benchmarks, with a load average of 26 to 48.
The standby timeout was three quarters of the lease.

| Lease, ms | False failovers | Standbys removed in error | Client errors |
|---|---|---|---|
| 50 | 0 | 2 | 0 |
| 100, 200, 400, 800 | 0 | 0 | 0 |

Both removals were slow syncs, not late heartbeats: heartbeats run on a loop that executes no SQL. This
is one run of four minutes, and a fleet sees rarer pauses than that, so the default stays at 800 ms,
the longest that leaves room for an etcd election within 2 s.

## One copy against two

| | One copy | Two copies |
|---|---|---|
| Autocommit writes/s | 111,650 | 75,134 |
| Transactions/s | 33,921 | 30,374 |
| Commit p99 at 20,000/s | 1.46 ms | 3.35 ms |
| Disk after 100,000 commits in 500 databases: accounts; WAL | 184; 193 MiB | 368; 370 MiB |

The first three rows are the standard server at `c0291e9`, the median of three runs with one copy and
a single run with two. Both servers shared one disk. The standby's files are as large as the owner's.

## What the tests found

| Found by | Defect | Fix |
|---|---|---|
| Simulator | **A stale read.** A standby took over, moved the account on and forgot it. The cut-off former owner attached again, and the answer renewed its lease. | A server without the named copy reads the record before it answers. |
| Black-box test | An owner that could send but not receive removed its standby and never learned of it, so nobody served for the whole fault, 3.2 s. | It reads the directory before a removal. A link also carries nothing until a heartbeat has been answered. |
| Simulator | A delayed request that created an account applied again after the account had been dropped, since its condition was the key's absence. | Creation is conditional on a key that is never deleted. |
| Simulator | A move never ended when its destination was removed as the standby while another candidate existed. | The destination takes the candidate's slot. |
| Simulator | A replica kept reporting its old role when an unacknowledged notification was lost. | The record travels on the feed. |
| Simulator | Two restarted copies whose tails had diverged waited for an operator. | Committed records win, and then the later epoch. |
| Simulator | An owner whose disk image dated from its snapshot transfer never served. | A copy that awaits its snapshot counts as outdated. |
| Review | With etcd restored from a backup, servers deleted the accounts created since. | Each server remembers its registration's revision, which only it can raise. |
| Review | A feed that failed because of the owner's own damage could remove the only good copy from the record. | A quarantined owner takes no action. |

## Not solved

An owner whose disk hangs without an error kept sending heartbeats, and so was not replaced.
[operations.md](operations.md#a-hung-disk) has the fix.
