# Figures of version 0.1.0

These predate [the fixes of the benchmark](benchmark-faults.md), so their stalls omit a client's time behind its schedule.

Measured with default settings on otherwise idle 32-core AMD EPYC virtual machines with one virtual
disk, beside MariaDB 10.11 and MySQL 9.6. Figures are of commit `40a5364` unless another is named. A figure
with a range in parentheses is the median of three alternating runs. † marks `27f7e09`, which differs by one
SQL fix, on a machine where a soak test ran on 8 of the CPUs, with its files in memory.
[Fleet performance](../docs/fleet-performance.md) covers the rest of T10.

## Moves

Two copies; 200 moves of each kind, in four runs of 50 on new clusters. No client saw an error, and
`verify` passed. In one run of each kind the hypervisor withheld 1.4 to 2.8 CPUs on average (steal time),
so T1 is given with and without that run. No peer was measured beside these runs.

| T1: write stall, ms. Target p99 ≤ 20: **missed** | Median | p90 | p99 | Worst | Moves over 20 |
|---|---|---|---|---|---|
| Standard move, all 200 | 13.4 | 23.7 | 156 | 431 | 33 |
| The 150 without steal time | 13.1 | 20.2 | 30.5 | 34.8 | 17 |
| The same periods without a move | 6.9–8.2 | | | 20.4 | 1 |
| 1,000 connections and 600 open transactions of 200 ms, all 200 | 12.8 | 25.7 | 141 | 260 | 34 |
| The 150 without steal time | 12.6 | 20.5 | 30.8 | 48.9 | 17 |
| The same periods without a move | 6.2–8.3 | | | 34.7 | 2 |

The second kind stands for both of T1's variants. The stall is the slowest transaction, of five round
trips, during the whole move. The servers' pause is only 2.4–3.0 ms of it at the median; the rest is
[the tail of ordinary commits, the copy's contention, and a cold destination](tail-latency.md).

| | Measure; ranges are over the runs | Target | tenantdb | Result |
|---|---|---|---|---|
| T1 | Fence to first write, median | ≤ 5 ms | 5.3–6.6 ms; 6.0–6.5 ms with the open transactions | **Missed** |
| T2 | Duration, median | ≤ 2 s | 1.19–1.45 s, for 840 MB with the history | Met |
| | [A move of 29.5 GB](tail-latency.md#large-accounts) with one copy, once † | ≥ 70% of the disk's rate, within T1 | 102 s, of which 30 s awaited compaction: 288 MB/s, or 35%. The stall was 224 ms. | **Missed** |
| T7 | Neighbours' p99 during 50 moves | ≤ 2 times | 6.7–7.1 ms against 3.5–4.2 ms: 1.6 to 1.98 times | Met narrowly; 2.6 times with steal time |
| T10 | Drain of a standard server | ≤ 10 s | 7.6, 7.8 and 10.7 s, with client stalls of 32, 335 and 270 ms | **Missed** in one of three runs |

Three further drains † took 5.3 to 9.0 s, with stalls of 34 to 238 ms. The cause of these stalls is not known.
In the large move, peak memory was 2,053 MiB on the source, from 836, and 522 MiB on the destination.

![Latency through a move](move-latency.svg)

The plot shows the move with the median stall of the first run.

## Commits and reads

The standard server with 8 CPUs, in runs of 40 s. With two copies, MariaDB has a semi-synchronous replica,
which does not sync before it acknowledges; tenantdb's standby does. Rows without a range are single runs.

| | Measure | Target | tenantdb | MariaDB | Result |
|---|---|---|---|---|---|
| T3 | Autocommit writes/s, one copy | ≥ 5 times | 149,905 (145,906–156,146) | 27,942 (25,752–27,994) | Met: 5.4 times |
| | Transactions/s, one copy | ≥ 3 times | 45,272 (44,053–46,118) | 11,445 (11,003–11,897) | Met: 4.0 times |
| | Autocommit writes/s, two copies | ≥ 3 times | 129,557 | 25,521 | Met: 5.1 times |
| | Transactions/s, two copies | ≥ 3 times | 45,184 | 11,102 | Met: 4.1 times |
| T4 | Commit p99 at 20,000/s, one copy | ≤ 3 ms | 1.71 ms | 114 ms | Met |
| | Two copies | ≤ 5 ms | 2.90 ms | 193 ms | Met |
| T5 | Page loads/s, one copy | ≥ 2 times | 13,704 | 4,201 | Met: 3.3 times |
| | Two copies | ≥ 2 times | 13,771 | 4,643 | Met: 3.0 times |

Each of tenantdb's runs included 1 to 8 checkpoints and 8 to 490 compactions of single accounts. MariaDB's
redo log is large, so it checkpointed in only six of its eight T3 runs, and in none of T4 and T5. At
saturation with one copy the p99 was 16 ms for autocommit writes and 49 ms for transactions, against
MariaDB's 58 and 170 ms. MySQL was slower than MariaDB in the shorter runs below.

![Commit p99 against load](load-latency.svg)

The plot has one copy and one run of 4 s per point. Latency counts from each write's scheduled time, so it
grows with the run's length once a server is saturated. tenantdb's p99 rises to 68 ms at 80,000/s, well below
saturation; [the cause is not known](steady-state.md#open-loop-at-80000-commitss).

## Other conditions

Operations per second with one copy at commit `559e46f`, in single runs of 8 s, which are too short for a
steady state of checkpoints. One case is **slower than MariaDB**: page loads on data larger than memory.

| Condition | Load | tenantdb | MariaDB | Ratio | MySQL |
|---|---|---|---|---|---|
| 2 CPUs | Autocommit | 31,242 | 8,824 | 3.5 | |
| | Transactions | 7,816 | 3,567 | 2.2 | |
| | Pages | 4,593 | 1,616 | 2.8 | |
| 8 CPUs | Autocommit | 112,763 | 21,706 | 5.2 | 10,010 |
| | Transactions | 33,905 | 10,405 | 3.3 | 5,677 |
| | Pages | 13,432 | 4,275 | 3.1 | 3,171 |
| 16 CPUs | Autocommit | 239,414 | 41,490 | 5.8 | |
| | Transactions | 74,220 | 18,795 | 3.9 | |
| | Pages | 14,978 | 9,761 | 1.5 | |
| A gateway on 8 further CPUs | Autocommit | 147,552 | | | |
| | Transactions | 54,641 | | | |
| | Pages | 11,110 | | | |
| 2,500 accounts of one database | Autocommit | 137,521 | 20,430 | 6.7 | |
| One database | sysbench `oltp_read_write` | 6,873 | 3,019 | 2.3 | 2,009 |
| | sysbench `oltp_read_only` | 12,254 | 4,594 | 2.7 | 4,580 |
| One row | Autocommit | 32,257 | 1,357 | 24 | 1,233 |
| Syncs 5 ms slower | Autocommit | 79,606 | 27,915 | 2.9 | |
| | Transactions | 42,547 | 12,154 | 3.5 | |
| | Pages | 13,483 | 5,792 | 2.3 | |
| Data larger than memory (`d79273c`, 15 s) | Autocommit | 45,017 | 6,405 | 7.0 | |
| The same †, three runs of 8 s | Pages | 4,649 (4,139–4,905) | 5,172 (3,485–5,458) | **0.90** | |

- "Larger than memory" is 51 million rows: 7.0 GiB of table files against 1.3 GiB of resident memory in
  tenantdb, and 9.0 against 1.0 in MariaDB. Table files are evicted from the page cache; the host may
  cache the virtual disk. Its pages are limited by
  [the CPU time of block cache misses](steady-state.md#data-larger-than-memory).
- Pages hardly gain from 16 CPUs, and their p99 there is 22 ms against MariaDB's 13. The cause is not known.
- With 10,000 tables MySQL has a commit p99 over 100 ms at only 5,000 writes/s.
  [No setting that we tried](baseline.md#tuning-the-peers) removed that, so its figures on the
  standard server may understate it.

## Recovery, replay and idle cost

Single runs †, except T6. T9 has one copy.

| | Measure | Target | tenantdb | Result |
|---|---|---|---|---|
| T6 | Replay of one database, commits/s | ≥ 100,000, and above its write peak | [252,000–278,000](commit-path-speed.md), against a peak of 123,000–133,000; both below SQL | Met before `c0291e9`; not measured since |
| T8 | Slowest client after `kill -9`: restart; failover | ≤ 2 s each | 1.95 s; 1.16 s. Clients retry: they saw 43,307 and 1,024 errors. | Met, narrowly by restart |
| T9 | Idle memory with 2,500 databases | ≤ 40 MiB | 35 MiB | Met |
| | The same 90 s after load | ≤ 40 MiB and the block cache, then empty | 74 MiB, from 1,999. [Code and the allocator's metadata remain](steady-state.md#memory-after-load). | **Missed** |
| | First query on each of 250 idle accounts | ≤ 20 ms | Median 4.2 ms, worst 12.3 ms | Met |

## Abusive tenants

One run, with two copies. The target is at most twice the figures without the abuser: a commit p99 of
2.3 ms at 20,000/s, and 322 ms to move 100 MB. No standby was removed, and the server's memory peaked at
3,391 MiB under a limit of 4 GiB. [The journal](resource-isolation.md#measurements) has further runs.

| Beside | Neighbours' p99, times | A neighbour's move, times | Result |
|---|---|---|---|
| Table scans | 1.2 | 1.0 | Met |
| Expensive rows | 1.2 | 1.1 | Met |
| Slow readers | 2.1 | 0.9 | **p99 missed** |
| Large statement texts | 3.4 | 1.2 | **p99 missed** |
| Wide results | 8.5 | 1.1 | **p99 missed** |
| Ten accounts that mix the last four | 5.9 | 1.3 | **p99 missed** |
| [Bulk inserts](abusive-tenant.md) | 3.2 | 2.03 | **Both missed** |

## Queries

On a WordPress site with 100,000 posts, the worst of its 111 distinct queries took 1.5 times MariaDB's
time, and all together 0.4 times, in one run † of `bench/wordpress.py`. See the journal on
[the planner](query-planner.md) and on [scans](statement-cost.md).

## Hardware limits

| Path | Limit | Measured | The difference |
|---|---|---|---|
| Commit latency | 0.26 ms: one and a half syncs | Median 0.78 ms through SQL | Not broken down |
| Commit rate | About 950,000/s by disk bandwidth; 480,000/s by the kernel's network path | 149,905/s on 8 CPUs | CPU: [cache misses, and one `recv` and `send` per statement](steady-state.md) |
| Fence to first write | About 4.9 ms: an etcd write, an attach and a commit | 5.3–6.6 ms | [The transaction's other statements, and slow first commits](cutover.md#from-the-fence-to-the-first-write) |
| Copy | 1,550–1,850 MB/s, the disk's direct write rate | 580–715 MB/s | The snapshot, and pacing that yields to the WALs on the same disk |

## Method

[bench/README.md](../bench/README.md) defines the standard server and the standard move, and lists the
peers' settings. Each server has 8 CPUs and the clients have others; all share one disk and talk over
loopback. All systems get the same statements and sync every commit. The load generator checks every
answer, and at the end compares each table with the acknowledged writes. `move` also runs
`tenantdb verify`. After sysbench, only the row counts are checked.

```sh
bench/run move --moves 50 --repeats 4                                       # T1, T2, T7
bench/run move --moves 50 --repeats 4 --connections 1000 --think-seconds 0.2
bench/run drain                                                             # T10
bench/run standard --copies 1 --seconds 40                                  # T3-T5; also --copies 2
bench/run abusive-tenant --seconds 4 --repeats 1 --mover-megabytes 100      # T7
bench/run restart idle --copies 1 --seconds 8 --repeats 1                   # T8, T9
bench/run failover-kill --seconds 8 --repeats 1                             # T8
bench/run standard --copies 1 --seconds 8 --repeats 1                       # with --cpus, --gateway,
                                                                            # --sync-delay-ms, --mysqld
bench/run small-accounts hot-row sysbench-read-write sysbench-read-only larger-than-memory \
  --copies 1 --seconds 8 --repeats 1
```

[The journal](baseline.md) compares these figures with those of the tag `baseline`.
