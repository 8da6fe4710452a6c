# Figures between 0.1.0 and 0.4.0

This was the manual's performance page before the release. Some of its targets have since been raised. [Figures of 0.4.0](figures-0.4.0.md) replaces it.

A busy account of 300 MB moves in about 1 s on loopback, and its clients see no error. Their longest wait is about 14 ms in the
median move, and was 38 ms in the worst of 36. That **misses the main target**, a p99 of 10 ms.

[Moves and drains](#moves-on-loopback-and-on-a-limited-link) are of `aaf79bb`, and [the figures for throughput and failovers](#throughput-and-failovers) of `61f4e0b`. Sections that name no commit are of the earlier `cab679d`
([every run](figures-cab679d.md)), and may overstate its speed. Settings are the defaults.
[Fleet performance](../docs/fleet-performance.md) covers 400 servers.

## Terms and hardware

| Term | Meaning |
|---|---|
| Standard server | 250 accounts of 10 databases, a few of them far busier than the rest (Zipf traffic) |
| Standard move | An account of 40 databases and 300 MB moves while it commits 3,000 transactions/s. Its *neighbours*, the accounts of a standard server, commit 17,000 writes/s. |
| Transaction | Five statements, from `BEGIN` to `COMMIT`, each with its own round trip |
| Page load | A new connection that runs a read-mostly series of statements |
| Stall | The longest time that one write or transaction took during an event, at the client, from its scheduled start |
| Fence, switch | The moments at which the source stops accepting writes, and the destination starts. The *pause* lies between them. |
| Steal | The average number of CPUs that the hypervisor withheld |
| Large machine | An otherwise idle AMD EPYC virtual machine with 32 CPUs, 8 for each server. It is meant unless the other is named. |
| Small machine | The same with 8 CPUs, 4 for the server, on a busier host |

All processes share one virtual disk and talk over loopback. Accounts have two copies unless stated otherwise.

## Throughput and failovers

Three runs on `61f4e0b`, alternating with `f901cce`, which lacks its correctness fixes. Each run has 5 s of each load
on the standard server, eight standard moves and two failovers. Steal disturbed the moves of run 2 and two runs of
`f901cce`, so the comparisons below rest on the first pair alone. [The journal](cost-of-fixes.md) has every run.

| `61f4e0b` | Median | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Autocommit writes/s | 85,372 | 85,372 | 82,679 | 98,823 |
| Transactions/s | 29,398 | 29,398 | 28,502 | 31,867 |
| Page loads/s | 8,224 | 8,224 | 8,092 | 8,354 |
| Commit p99 at 20,000 writes/s, ms | 3.14 | 3.14 | 5.53 | 2.71 |
| Highest steal of those loads | 0.016 | 0.017 | 0.016 | 0.014 |
| A move's median stall, ms | 25.8 | 25.8 | 2,770 | 21.9 |
| Its worst stall, ms | 38.4 | 38.4 | 41,755 | 36.1 |
| Median stall without a move, ms | 10.6 | 10.6 | 5,648 | 10.3 |
| Pause, ms | 1.46 | 1.41 | 2.98 | 1.46 |
| A move's duration, which ends with the switch, s | 1.60 | 1.60 | 3.85 | 1.42 |
| Steal during the moves | 0.069 | 0.025 | 5.09 | 0.069 |
| Worst stall in a failover after `kill -9`, ms | 75.3 | 63.4 | 370 | 75.3 |

- **Throughput.** Autocommit writes are 16% below `f901cce`, transactions 13% and page loads 10%. One pair is
  a rough estimate: autocommit writes vary as much between runs.
- **Stalls.** A move's median stall is 26 ms against 12.5 on `f901cce`, and 10.6 ms against 8.85 without a move. The cause
  is not known. Under a steal of 5.1, clients stalled for up to 42 s in a move and 49 s without one;
  `f901cce` reached 13 s under a steal of 3.9.
- **Targets.** A move copies all of its change history before the switch, here 716 MB with the tables. The switch
  **misses** its target of 0.6 s. Runs 1 and 3 met the targets for the duration (2 s), the commit p99 (5 ms) and
  failovers (100 ms). Run 2 **missed** all three, the commit p99 with almost no steal.

```sh
bench/run standard --repeats 1 --copies 2 --seconds 5 --systems tenantdb
bench/run move --repeats 1 --moves 8 --report move.json
bench/run failover-kill --repeats 1 --faults 2 --seconds 2
```

## Moves on loopback and on a limited link

Three runs of each program, alternately, with default settings. A run has ten standard moves on loopback, four on a network on which each
server sends at most 1 Gbit/s through a FIFO and clients use a gateway, and one drain. [The journal](copy-cost.md#on-an-idle-machine) has further columns.

| Runs 1; 2; 3 | `fa871b1` | `aaf79bb` |
|---|---|---|
| Loopback: median stall, ms | 22; 21; 18 | 14; 20; 26 |
| The same without a move | 11; 10; 11 | 11; 11; 12 |
| Worst stall, ms | 34; 32; 29 | 35; 37; 46 |
| Duration, s | 1.38; 1.42; 1.28 | 0.83; 0.85; 1.04 |
| Copied, MB | 730; 730; 724 | 371; 370; 367 |
| CPU seconds per GB | 5.1; 3.5; 4.8 | 4.8; 4.1; 6.2 |
| Steal | 0.05; 0.08; 0.02 | 0.05; 0.06; 0.13 |
| 1 Gbit/s: median stall, ms | 12,098; 11,544; 12,552 | 435; 39; 34 |
| The same without a move | 12,094; 11,452; 12,971 | 757; 18; 22 |
| Worst stall, ms | 19,021; 17,966; 21,203 | 1,970; 56; 43 |
| Share of the link, % | 90; 91; 88 | 72; 71; 71 |
| Steal | 0.10; 0.02; 0.29 | 1.10; 0.06; 0.05 |
| Drain: duration, s | 16.4; 11.7; 19.1 | 10.8; 8.0; 7.9 |
| Worst stall, ms | 84; 64; 78 | 76; 123; 38 |

Later code stalls less on loopback: three runs of 12 moves near `f7d72eaf` had medians of 13 to 16 ms, against 9 to 11 without a move, and a worst stall of 38 ms.
On a dedicated host, `real_time_priority = true` lowers that to 11 to 13 ms and 29 ms, but moves then took 1.0 to 1.4 s instead of 0.75 to 1.0
([every run](move-stall.md#real-time-priority)). The setting needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO` of 2, which the systemd unit grants.

On the limited link, `fa871b1` stalls for 5 s in its first move, and its clients never regain their schedule.
The targets for the stall (1.25 times that without a move), the duration (0.6 s), the CPU time (1.5 s per GB), the share of the link (80%) and the drain (4 s, 30 ms) are all **missed**.

On that network, with a steal below 0.1, the worst stall was 53 ms while 50 accounts moved at once (44 ms without a move), and 46 ms for
clients in a closed loop (55 ms). Each is a single run near `f7d72eaf`.

These are single runs of `662230e` on the large machine, without an archive.

| Run | Worst stall | Without a move | Neighbours' p99, relative to that without a move | Steal |
|---|---|---|---|---|
| Three moves at half the standard rates, which used 82% of the link | 69 ms | 18 ms | 1.4 | 0.04 |
| 50 accounts at once, beside the standard neighbours | 38 ms | 26 ms | 1.5 | 0.22 |
| Four standard moves | 10.8 s | 10.9 s | 1.5 | 2.4 |

In the last run the clients could not keep their schedule, although no transaction took over 57 ms from its actual start. So a stall
below 2 s is shown for the standard move on this network **only with little steal**. The journal has [further runs](link-pacing.md#on-the-emulated-network).

```sh
bench/run move --moves 10 --repeats 1
unshare --net bench/run move --real-network --moves 4 --repeats 1
bench/run drain --repeats 1
unshare --net bench/run move --real-network --moves 3 --repeats 1 --scale 0.5 --mover-megabytes 520
unshare --net bench/run concurrent-moves --real-network --moves 2 --repeats 1
unshare --net bench/run move --real-network --moves 2 --repeats 1 --mover-rate 0
```

## Moves

On `cab679d`, which copied large change logs after the switch.
Three runs of 50 standard moves, each on a new cluster, and one run of each variant. Steal was under 0.1.

| Stall, ms | Moves | Median | p90 | p99 | Worst | Moves over 20 ms |
|---|---|---|---|---|---|---|
| Standard move | 150 | 16.3 | 49.7 | 119 | 122 | 50 |
| Equally long periods without a move | 150 | 8.51 | 15.1 | 30.1 | 36.6 | 7 |
| Traffic on all 40 databases instead of one | 8 | 16.1 | | | 45.1 | 2 |
| Autocommit writes instead of transactions | 10 | 9.46 | | | 24.2 | 2 |

The targets are a p99 of 20 ms and then of 10 ms, and a median of 1.25 times that without a move. All are **missed**.
Most of the longest stalls came late in each run, in moves off the busy server;
[the cause is not known](figures-cab679d.md#stalls-grow-late-in-a-run).

| Median of the runs | Measured | Target | Result |
|---|---|---|---|
| Duration, with the change history | 1.71 s | ≤ 2 s | Met |
| Copied in all | 995 MB | | |
| Pause | 1.5 ms | ≤ 1 ms | **Missed** |
| Fence to the first committed transaction | 3.9 ms | ≤ 5 ms | Met |
| Fence to the first autocommit write | 3.0 ms | ≤ 3 ms | At the limit |
| Neighbours' p99, relative to that without a move | 1.7 | ≤ 2 | Met |

![Latency through the move with the first run's median stall](move-latency-cab679d.svg)

| Drain of a standard server with 2 GB at 20,000 commits/s, one run | Measured | Target | Result |
|---|---|---|---|
| Duration | 6.8 s | ≤ 5 s | **Missed** |
| Stall | 61 ms | ≤ 50 ms | **Missed** |

## Commits and reads

The standard server on `cab679d` beside MariaDB 10.11, in one run of 5 s for each load. That is too short for a steady state
of checkpoints. MariaDB's semi-synchronous replica does not sync before it acknowledges; tenantdb's standby does.
Steal was up to 1.0 during tenantdb's loads, and up to 0.05 during MariaDB's. Ratios are to the faster MariaDB.

| Per second | tenantdb | MariaDB | MariaDB, thread pool | Ratio | Target | Result |
|---|---|---|---|---|---|---|
| Autocommit writes | 91,220 | 22,706 | 10,368 | 4.0 | ≥ 3 | Met; the further target of 10 is **missed** |
| Transactions | 26,660 | 10,700 | 6,619 | 2.5 | ≥ 3 | **Missed** |
| Page loads | 6,337 | 4,028 | 4,459 | 1.4 | ≥ 2 | **Missed** |

| Commit p99, ms | tenantdb | MariaDB | MariaDB, thread pool | Target | Result |
|---|---|---|---|---|---|
| At 20,000 writes/s | 3.4 | 16.7 | 3,352 | ≤ 5 | Met |
| At 80,000 writes/s | 1,303 | 4,567 | 5,316 | ≤ 5 | **Missed**: no system sustained the rate |

**Throughput is lower than in version 0.1.0.** Reads now [confirm ownership](read-confirmation.md),
commits [record their outcome](session-recovery.md#cost-to-ordinary-commits) for failovers, and statements
are [metered](resource-isolation.md). These are `cab679d`'s medians of that run and two without steal, alternating with 0.1.0.

| Per second | tenantdb | Change from 0.1.0 |
|---|---|---|
| Autocommit writes | 99,589 | −4% |
| Transactions | 32,287 | −18% |
| Page loads | 8,068 | −52% |

### Across a network

One client uses a gateway on its own host, or connects to MariaDB directly. Hosts are a round trip of 0.25 ms apart. These are three alternating runs
of 2 s on 10 accounts, with steal below 0.01. [The journal](request-path.md) has the gain of each mechanism, and CPU times.

| Median latency, ms | tenantdb | MariaDB | Median ratio |
|---|---|---|---|
| Page load | 9.6, 9.65, 10.3 | 7.97, 9.56, 9.21 | 1.12, which **misses** the target of 1.0 |
| Transaction | 4.55, 4.87, 4.94 | 5.31, 5.24, 5.07 | 0.93 |
| Autocommit write | 1.88, 2.09, 2.14 | 2.49, 2.30, 2.52 | 0.85 |

```sh
unshare --net bench/run standard --loads one-page one-transaction one-write --real-network --scale 0.04 --seconds 2
```

### One copy

On `cab679d`, without the second `fdatasync` that each group of commits now needs with one copy.
Medians of one run on each of three small machines, 20 s for each load. Steal reached 3.1, so these are rough.
The ratio is the median of each run's ratio to its faster MariaDB configuration.

| Per second | tenantdb | MariaDB | Ratio | Target | Result |
|---|---|---|---|---|---|
| Autocommit writes | 48,625 | 12,206 | 2.7 | ≥ 5 | **Missed** |
| Transactions | 13,991 | 5,864 | 1.6 | ≥ 3 | **Missed** |
| Page loads | 9,030 | 5,308 | 1.6 | ≥ 2 | **Missed** |

![Commit p99 against load](load-latency-cab679d.svg)

The plot has the medians of the same machines, 8 s for each point. Once a server is saturated, latency grows with
the run's length. At 20,000 writes/s the p99 was 5.0 ms, which **misses** the target of 3 ms for one copy.

## Failures

The standard server on `cab679d` fails at 20,000 commits/s. In a failover, clients connect through a gateway and moves are running.

| Failure | Failures measured | Worst stall, ms | Client errors | Target, ms | Result |
|---|---|---|---|---|---|
| `kill -9`, failover | 2 | 74 | 0 | ≤ 100 | Met |
| Frozen process, failover | 2 | 366 | 0 | ≤ 500 | Met |
| `kill -9`, restart with one copy | 1 | 897 | 36,709 | ≤ 2,000 | Met |
| The same on small machines, worst run | 3 | 4,583 | 39,350 | ≤ 2,000 | **Missed** |

In [longer series on separate machines](fast-takeover.md#on-separate-machines), the worst failovers after a freeze,
a partition or a power loss **missed** 500 ms.

## Idle cost

A standard server on `cab679d` with one copy; the worst of one run on each of three small machines.

| | Measured | Target | Result |
|---|---|---|---|
| Resident memory after a start | 38 MiB | ≤ 40 MiB | Met |
| Resident memory 90 s after load | 64 MiB | ≤ 40 MiB plus the block cache | **Missed**, counting the cache as empty |
| Slowest first query on 250 idle accounts | 15 ms | ≤ 20 ms | Met |

## Density

A dense server has 2,500 accounts and as many standbys, on 8 CPUs. In a *wave*, each account connects, reads a row and writes one within a second.
These are single runs of `c3ae6f88` on an otherwise idle machine with 32 CPUs. MariaDB has a semi-synchronous replica.

| | tenantdb | MariaDB | Target | Result |
|---|---|---|---|---|
| Syncs of a wave besides the WAL's | 6 | | ≤ 100 | Met |
| CPU-seconds of a wave's 10 s, owner | 2.19 | 2.25 | ≤ MariaDB's | Equal within the noise |
| The same on the standby | 1.29 | 0.80 | ≤ MariaDB's | **Missed** |
| Latency in the wave, median and p99 | 1.7 and 2.5 ms | 2.9 and 4.8 ms | ≤ MariaDB's | Met |
| A site's first page after 5 idle seconds | 3.6 ms | 2.5 ms | ≤ MariaDB's | **Missed** |
| The same if the account is closed | 5.2 ms | | ≤ MariaDB's | **Missed** |
| Idle, 5 to 15 s after a start | 2.6% of a CPU, 381 MiB | | ≤ 2%, ≤ 60 MiB | **Missed** |
| Ready after `kill -9` | 0.5 s | | ≤ 1 s | Met |
| Orderly stop | 9.5 s | | | |

| With 25,000 accounts, at 20,000 commits/s | Measured | Target | Result |
|---|---|---|---|
| Longest wait after `kill -9` | 296 ms | ≤ 100 ms | **Missed** |
| Client errors and false takeovers | 0 | 0 | Met |
| Ready again | 1.9 s | ≤ 3 s | Met |
| From then until all copies are back | 5.4 s | | |
| Idle, a minute after the accounts' creation | 5.4% of a CPU, 818 MiB | | |

| 150% of capacity for 20 s, on 2 CPUs | Three runs | Target | Result |
|---|---|---|---|
| Goodput | 71%, 72% and 121%; the last had measured a third less capacity | ≥ 90% | **Missed** |
| Normal again after | 0.75 to 1.5 s | ≤ 2 s | Met |
| Role changes | 0 | 0 | Met |

```sh
bench/run density --waves 2 --wave-seconds 10 --idle-seconds 5 --repeats 1
bench/run dense-kill --idle-accounts 25000 --seconds 3 --repeats 1
bench/run overload --cpus 2
```

## Hardware limits

| Path | Limit | Basis | Reached by `cab679d` | The difference |
|---|---|---|---|---|
| Copy | 1,872 MB/s | The disk's direct write rate in the same runs | 31% | The snapshot, verification, and [yielding to the commit logs](io-scheduler.md) on the same disk |
| Commit rate | 480,000/s | The kernel's network path, [as estimated for 0.1.0](figures-0.1.0.md#hardware-limits) | 21% | 84 µs of CPU time for each commit, with [a flat profile](commit-wake-ups.md) |
| Commit latency | 0.26 ms | One and a half syncs, from the same estimate | 1.6 ms at the median | The standby's round trip, and thread wake-ups |

## Measured on other commits

| Subject | Journal entry |
|---|---|
| Small writes beside imports, large updates, DDL and dumps; their p99 target is **missed** | [Staged transactions](staged-transactions.md#small-writes-beside-heavy-loads) |
| Neighbours of an abusive tenant; the target is **missed** for most kinds of abuse | [Resource isolation](resource-isolation.md#measurements) |
| Moves with large open transactions | [Carried state](carried-state.md#measurements) |
| The pause between distant servers | [The one-message hand-over](one-message-handover.md#measurements) |
| Moves, drains and an account of 6.4 GB on separate machines | [Background I/O](io-scheduler.md#separate-machines) |
| Transactions replayed after a failover | [Session recovery](session-recovery.md#measurements) |
| Version 0.1.0: a move of 30 GB, 1,000 connections, MySQL, sysbench, WordPress, gateways, 2 and 16 CPUs, slow syncs, data larger than memory | [Figures of 0.1.0](figures-0.1.0.md) |

## Commands

All systems get the same CPUs and statements, and sync every commit. The load generator checks every answer, and
compares each table with the acknowledged writes. `move` also runs `tenantdb verify`.
[bench/README.md](../bench/README.md) describes the workloads and MariaDB's settings. Each command is one run.

```sh
peers="--systems tenantdb mariadb mariadb-thread-pool"
bench/run move --repeats 1 --moves 50
bench/run move --repeats 1 --moves 8 --active-databases 40
bench/run move --repeats 1 --moves 10 --mover-workload autocommit
bench/run drain --repeats 1
bench/run standard --repeats 1 --copies 2 --seconds 5 --rates 80000 $peers
bench/run standard --repeats 1 --copies 1 --seconds 20 --loads pages autocommit transactions $peers
bench/run standard --repeats 1 --copies 1 --seconds 8 --loads --rates 2500 5000 10000 20000 30000 40000 $peers
bench/run failover-kill failover-pause --repeats 1 --faults 2 --seconds 2
bench/run restart idle --repeats 1 --copies 1 --seconds 8
```
