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

Three alternating runs of 3 s, 512 clients, 8 cores of a busy shared machine. The third round was
the noisiest.

| Form | Instances | Thousand commits/s | CPU µs/commit | Syncs/s | p50 at 20,000/s, ms | p99, ms |
|---|---|---|---|---|---|---|
| Durable prepare | 250 | 39, 26, 31 | 153, 184, 183 | 15,100–23,100 | 4.6, 2.9, 51 | 35, 12, 296 |
| Coordinator log | 250 | 115, 122, 111 | 63, 59, 65 | 2,100–2,700 | 0.62, 0.78, 0.75 | 1.9, 3.1, 3.0 |
| Durable prepare | 1 | 27, 20, 19 | 169, 151, 205 | 460–650 | 9.5, 27, 35 | 84, 210, 345 |
| Coordinator log | 1 | 75, 19, 20 | 96, 148, 163 | 2,800–3,600 | 3.7, 3.3, 51 | 102, 55, 297 |
| The store | 250 | 172, 191, 183 | 39, 36, 35 | 1,400–2,400 | 0.59, 0.72, 1.62 | 1.4, 4.1, 6.9 |

With an instance per account, which moves need, a durable prepare is a sync per account and group,
and costs a factor of 3 to 5. One shared instance would avoid that, but its write queue was the limit
in both forms, so those two rows say little about the protocol. The coordinator log was chosen.

The conventional form has one advantage. RocksDB replays its own WAL in parallel (1.5–1.8 s), while
the experiment's single-threaded redo took 8.5–10.2 s. The store therefore redoes accounts in
parallel (1.1–1.3 s in the same runs).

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
