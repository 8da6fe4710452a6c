# Commit protocol

## Problem

A commit must be durable in the engine and in the change log of each database that it wrote, on a
server with 2,500 databases. A sync per database cannot work: one takes about 0.2 ms here, and Zipf
traffic touches hundreds of databases per millisecond at the target rate.

## What others do

| Source | Mechanism | Taken |
|---|---|---|
| [MySQL, `sql/binlog/recovery.h`](https://github.com/mysql/mysql-server/blob/4e2a32e940ab9b0c33e4fdfbf7b5aa0f48610d98/sql/binlog/recovery.h) | The engine prepares durably. Recovery commits the prepared transactions whose identifiers are complete in the binlog, and rolls back the rest. | The log alone decides. |
| [MariaDB's binlog in InnoDB](https://github.com/MariaDB/server/blob/1b91c9584e5bdd5630af31ed3436892617ff2501/Docs/replication/binlog.md) | The engine's redo log protects the binlog files, which then need no sync. Large transactions are written in pieces. | One log protects everything else. Large commits are split into parts. |
| [TiKV's raft-engine](https://github.com/tikv/raft-engine/blob/00d8aecc28470c1f52c239645b2e4a7886af554e/README.md) | Many groups share one log. Groups with old entries block its garbage collection and are reported. | No account may pin the WAL: its records go to a backlog file. |
| [BookKeeper's `SyncThread`](https://bookkeeper.apache.org/docs/latest/api/javadoc/org/apache/bookkeeper/bookie/SyncThread.html) | Persist the data, then the log mark, then remove older journals. | The order of a checkpoint. |
| [PostgreSQL, "PANIC on fsync() failure"](https://postgrespro.com/list/id/E1gObQs-00022t-6n@gemulon.postgresql.org) | A retried sync can succeed after the kernel has dropped the data. Closing a dirty file can lose the error. | Change log records stay in memory until the descriptor that wrote them has synced them. |

## Coordinator log against durable prepare

`experiments/commit_protocol/` runs both forms on plain RocksDB 7.8 and the production WAL, so that
only the protocol differs, and the production store beside them.

- **Durable prepare:** `Transaction::Prepare`, a group sync of RocksDB's WAL, the shared WAL's sync,
  then `Commit`. Recovery commits prepared transactions by name and rolls back the others.
- **Coordinator log:** RocksDB's WAL is off. The shared WAL carries the redo.

Each commit updates one row and its index entry, in 2,500 databases of 250 accounts under Zipf 0.99.
After a restart, the rows must add up to the acknowledged commits.

```sh
cmake --build build --target commit-protocol
build/commit-protocol --directory /tmp/x --protocol durable-prepare --instance-per-account
```

Three runs of 2 s with an instance per account, which moves need; 512 clients on 8 cores of an
otherwise idle AMD EPYC machine. The store ran for 10 s and 13 s, with change logs and checkpoints,
which the other two lack.

| Form | Thousand commits/s | CPU µs/commit | Syncs/s | p50 at 20,000/s, ms | p99, ms |
|---|---|---|---|---|---|
| Durable prepare | 46, 49, 46 | 125, 121, 120 | 26,800–28,800 | 2.6, 2.4, 2.4 | 10.8, 11.2, 12.1 |
| Coordinator log | 274, 245, 202 | 27, 30, 37 | 3,000–3,400 | 0.71, 0.68, 0.61 | 1.6, 1.8, 1.5 |
| The store | 242, 274, 277 | 29, 25, 25 | 1,700–2,200 | 0.70, 0.63, 0.59 | 2.0, 1.8, 1.9 |

A durable prepare is a sync per account and group. It costs a factor of 5 in throughput and 7 in p99,
so the coordinator log was chosen. On a busy shared machine the factor in throughput was 3 to 5 (39,
26, 31 against 115, 122, 111 thousand).

One instance for all accounts would share the prepare's sync. On the busy machine it reached 27, 20,
19 thousand commits/s with a durable prepare and 75, 19, 20 without. Its write queue was the limit in
both forms, so that says little about the protocol.

The conventional form has one advantage. RocksDB replays its own WALs in parallel (0.9–1.0 s), while
the experiment's single-threaded redo, of five times as many commits, took 6.6–7.0 s. The store
therefore redoes accounts in parallel, and restarted in 0.5–0.7 s.

## Decisions within the protocol

**Positions and checksums are stored with each flush, not with each commit.** The first design
wrote them as keys in every engine batch: three more memtable writes on a commit of three. They are
a function of the records, so redo recomputes them. This needs the engine to flush only when asked,
and exactly up to one commit.

**Recovery reconciles one position per account, not three per database.** A flush syncs the change
logs first and stores their lengths with the engine's data. Whatever lies beyond those lengths is
ignored and written again, so no change log is scanned at start.

**The WAL, the change logs and the replication stream hold the same bytes.** A commit is the
concatenation of its change records. Splitting it into logs is a copy, and merging logs by sequence
restores the stream. Each record holds the hash of its predecessor, so two copies compare their whole
histories with one 16-byte head. The cost is an 88-byte header per database written.

**A large transaction goes through the WAL in parts.** The alternative, a spill file that is synced
and replicated before a record that refers to it, writes the data once less. It also needs a second
way to ship, recover and retain. Parts reuse the backlog files that in-doubt records need anyway.

**No "last durable LSN" in a WAL group.** Only one group is in flight, so any valid group proves
that all earlier ones were durable.

## Writing a group

`experiments/commit_protocol/sync_latency.py`, median µs of 1,000 interleaved writes, on ext4 over
virtio:

| File | 4 KiB, two runs | 64 KiB |
|---|---|---|
| Append, buffered | 342, 325 | 501 |
| `fallocate`, `O_DIRECT` | 247, 240 | 340 |
| Zero-filled, buffered | 184, 178 | 330 |
| Zero-filled, `O_DIRECT` (chosen) | 172, 166 | 300 |
| The same with `O_DSYNC` instead of `fdatasync` | 169, 162 | 292 |

Zero-filling halves the latency of an append, and `fallocate` alone gives only half of that gain.
`O_DIRECT` adds 7–9%. `O_DSYNC` gains nothing on a disk without FUA.

[commit-path-speed.md](commit-path-speed.md) continues with the CPU cost.
