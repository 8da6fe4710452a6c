# Figures of 0.4.0

Every run behind [Performance](../docs/performance.md), which describes the machine and gives the commands, and the runs that led up to them.
Each series had a new virtual machine of that type. Semicolons separate runs. Steal came in spells of minutes, and decided more than any change of the code.

## The release candidate, `f84bafc3`

### Moves

| Standard move | Moves | Stall: median, worst, ms | The same without a move | Longest service: in a move, without | Pause, ms | Duration, s | MB/s | Disk, MB/s | Copied ÷ tables | CPU-s/GB | Neighbours' p99: in a move, without | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loopback | 67 | 17.8, 117 | 10.8, 119 | 77, 66 | 1.29 | 1.31 | 331 | 1,895 | 1.13 | 5.49 | 6.21, 4.98 | 0.07 |
| Loopback | 67 | 16.0, 70.8 | 10.9, 80.9 | 30, 36 | 1.46 | 1.39 | 315 | 1,906 | 1.14 | 5.91 | 4.83, 4.03 | 0.10 |
| Loopback | 67 | 14.6, 66.0 | 10.2, 61.3 | 66, 28 | 1.26 | 1.14 | 357 | 1,565 | 1.12 | 4.59 | 4.67, 3.70 | 0.03 |
| Real network | 5 | 87.7, 3,569 | 149, 4,892 | 43, 47 | 2.35 | 4.21 | 87.1 | 1,601 | 1.14 | 8.8 | 11.8, 12.9 | 1.69 |
| Real network | 5 | 546, 796 | 471, 558 | 89, 141 | 2.11 | 4.62 | 81.0 | 1,252 | 1.13 | 10.9 | 30.8, 30.5 | 0.34 |
| Real network | 5 | 41.4, 67.3 | 20.3, 28.6 | 45, 19 | 2.13 | 4.24 | 86.4 | 1,973 | 1.13 | 9.33 | 6.87, 5.27 | 0.10 |

Over the 201 moves on loopback, the stall had a median of 16 ms and a p99 of 81 ms, against 11 and 81 ms without a move. The tables averaged 370 to 375 MB.
50 moves at once, twice, took 5.5 s each time at the median. Their worst stall was 57 ms against 29, and the neighbours' p99 5.93 ms against 2.53, with a steal of 0.06.

Two further runs of 67 moves on loopback were ended by a timeout of 450 s, and gave no figures. The host reported 1,837 s of waiting CPUs in
the 646 s around the first, and 2,497 s in the 463 s of the second. In the first complete run, all seven stalls over 70 ms fell in the first
11 moves, when the windows without a move stalled as long.

| Drain | Runs |
|---|---|
| Duration, s | 8.68; 15.6; 6.18 |
| Stall, ms | 25.7; 76.1; 26.4 |
| p99 in it, and outside it, ms | 14.8; 20.7; 9.01, and 5.85; 9.51; 3.74 |
| Steal | 0.05; 0.05; 0.18 |

Tail replay: the source committed 95,655; 95,040; 75,268 a second, and the standby replayed 227,490; 262,828; 128,342, with a steal of 0.00; 0.01; 1.18.

### Commits and pages

| Load | System | Per second | Median, ms | p99, ms | CPU µs: owner | Standby | Steal |
|---|---|---|---|---|---|---|---|
| 80,000/s | tenantdb | 78,988; 78,521; 78,493 | 5.07; 6.22; 5.41 | 914; 1,347; 1,414 | 92; 96; 92 | 14; 13; 13 | 0.02; 0.08; 0.01 |
| | MariaDB | 24,725; 20,138; 21,051 | 2,527; 2,782; 2,625 | 4,327; 4,644; 4,529 | 244; 292; 303 | 35; 102; 117 | 0.01; 0.02; 0.05 |
| 20,000/s | tenantdb | 20,002; 19,999; 20,020 | 1.29; 1.23; 1.11 | 4.35; 3.6; 1.94 | 183; 193; 176 | 49; 53; 51 | 0.03; 0.04; 0.01 |
| | MariaDB | 19,997; 20,013; 19,885 | 6.96; 7.38; 18.9 | 25.6; 32.4; 91.3 | 285; 291; 316 | 60; 144; 138 | 0.02; 0.03; 0.18 |
| Autocommit | tenantdb | 86,957; 92,289; 99,917 | 10.9; 10.1; 9.24 | 26.8; 26.6; 25.4 | 91; 85; 79 | 25; 16; 16 | 0.03; 0.03; 0.00 |
| | MariaDB | 24,817; 24,031; 20,447 | 40.7; 41.8; 49.7 | 58.8; 67.7; 69.5 | 251; 260; 306 | 112; 112; 134 | 0.01; 0.01; 0.12 |
| Transactions | tenantdb | 23,100; 25,386; 23,390 | 41.6; 36.8; 39.8 | 101; 95.8; 103 | 345; 314; 341 | 71; 82; 90 | 0.07; 0.01; 0.03 |
| | MariaDB | 10,436; 10,159; 8,917 | 95.4; 95.8; 111 | 180; 194; 211 | 644; 662; 734 | 237; 239; 262 | 0.01; 0.01; 0.16 |
| One page, real network | tenantdb | 120; 110; 124 | 8.15; 8.6; 7.93 | 10.6; 13.9; 10.2 | 1,479; 1,785; 1,376 | 827; 962; 798 | 0.00 |
| | MariaDB | 117; 125; 129 | 8.09; 7.73; 7.45 | 14.9; 12.4; 10.6 | 1,692; 1,593; 1,442 | 29; 54; 26 | 0.00 |
| | With a thread pool | 119; 122; 118 | 8.17; 7.97; 8.32 | 11.6; 11.4; 12.4 | 1,714; 1,624; 1,732 | 56; 27; 28 | 0.00; 0.00; 0.01 |
| Pages, real network | tenantdb | 3,558; 3,262; 3,569 | 18.1; 19.3; 17.9 | 25.4; 31.6; 25.7 | 969; 1,017; 935 | 605; 630; 593 | 0.05; 0.05; 0.02 |
| | MariaDB | 5,552; 6,118; 5,370 | 10.9; 9.8; 11.2 | 20.5; 16.9; 19.1 | 1,281; 1,113; 1,254 | 22; 16; 19 | 0.01 |
| | With a thread pool | 5,301; 5,843; 1,350 | 11.6; 10.7; 46 | 19.6; 15.3; 85.2 | 1,205; 1,096; 2,227 | 21; 16; 38 | 0.01; 0.01; 5.42 |

The gateway took 2,030; 2,284; 1,981 µs for one client's page, and 1,483; 1,579; 1,463 µs with 64 clients.
Transactions are about a fifth below [the 28,500 to 31,900 of `61f4e0b`](figures-before-0.4.0.md#throughput-and-failovers). The two were not alternated,
and here they followed three other loads on one dataset, so this is a lead and not a measured regression.

### Failures, isolation and features

| Benchmark | Figures |
|---|---|
| `failover-kill` | Longest wait 88.8; 117; 110 ms, no error |
| `failover-pause` | 444 and 471 ms in one run, no error |
| `dense-kill` | Longest wait 183 ms, and 117 ms for a first visit. Ready after 587 ms, and all copies 1.22 s later. No error or false takeover. Idle after the accounts' creation: 3.2% and 358 MiB. |
| `standby-syncs` | Delays ended after 2.6; 2.3; 2.3 s. Longest wait 1,409; 1,326; 1,290 ms. |
| `abusive-tenant` | p99 alone 2.23 ms. Ratios: scans 1.37, expensive rows 2.04, wide results 2.1, slow readers 0.91, large texts 2.62, inserts 7.6, ten accounts 4.22, short statements 2.69. No standby was removed. |
| `heavy-account`, the mix | Stall: median 59 ms and worst 1,100 ms in 6 moves of 8.3 s (steal 1.7), against 26 and 115 ms (steal 0.0). No error. A timeout of 250 s ended the run before its final checks did. |
| `overload --cpus 2` | Capacity 4,007 pages/s, served 75%, goodput 66%, 60,221 errors, normal after 1.25 s, no role change |
| `import_account.py` | Pauses of 86 ms in the import and 87 ms in the rollback, at 2,979 and 2,945 transactions/s. They switched after 9.7 and 3.5 s. |
| `archive` | 101,318; 91,342; 95,937 commits/s, against 111,431; 94,565; 101,836 without an archive. Lag 2.53; 2.94; 2.7 s. |

These were not run on this commit: 25,000 accounts, a frozen dense server, a partition, an old account, `archive-dense`, commits through a gateway,
and the cost of a witness or a third copy on an idle machine.

### Beside other work

These ran on another machine with 32 CPUs, whose load average was 8 to 50. A first run of `density` reached its timeout of 400 s.

| `density`, two runs | tenantdb | MariaDB |
|---|---|---|
| Idle | 2.4; 2.0% and 169; 169 MiB | |
| A wave's syncs: owner, standby | 1,895; 2,125, and 1,730; 1,996 | 3,253; 4,236, and 5; 5 |
| Its CPU seconds: owner, standby | 2.05; 1.89, and 1.42; 1.41 | 1.91; 1.76, and 0.64; 0.59 |
| Its latency: median, p99, ms | 2.11; 1.67, and 9.37; 13.3 | 2.92; 1.81, and 19.3; 24.8 |
| Memory after the waves, MiB | 624; 622 | 1,565; 1,578 |
| First page after idling, ms | 3.01; 2.48 | 2.93; 1.55 |
| First page of a closed account, ms | 8.25; 5.46 | |
| Orderly stop, s | 10.8; 10.7 | |
| Ready after `kill -9`, ms | 583; 476 | |
| Steal in the waves | 0.40; 0.07 | 0.13; 0.03 |

`queries.py` had a geometric mean of 0.77; 0.78; 0.75 at scale 1, and a worst ratio of 16.7; 15.6; 10.6. At scale 10 they were 0.75; 0.81; 0.68, and 157; 144; 257.
In each run one statement missed the target, and all rows equalled MariaDB's.

### After the last fix

On `417a8ea9` and an idle machine, two more runs of `overload --cpus 2` had a goodput of 71.5 and 59.9% of 3,433 and 5,074 pages a second, were normal after 0.5 and 1.0 s, and
changed no role. Two of `import_account.py` paused the import for 69 and 68 ms and the rollback for 69 and 55 ms, at about 2,950 transactions a second.
One run of `queries.py` at scale 1, beside other load, showed that its only miss is the new virtual column, at 8.8×.

## Before the release

These are single runs unless a row lists several.

### Moves, on `3f3f8458`

| Run | Moves | Stall: median, worst, ms | The same without a move | Longest service, ms | Pause, ms | Duration, s | Copied ÷ tables | Neighbours' p99: in a move, without | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Real network | 6 | 4,033, 9,131 | 5,239, 8,714 | 44 | 3.06 | 4.65 | 1.15 | 13.1, 11.4 | 2.77 |
| Real network, closed loop (4,244/s) | 2 | 33, 39 | 28, 35 | 39 | 2.28 | 4.37 | 1.16 | 8.1, 6.15 | 0.18 |
| The same (965/s) | 2 | 94, 98 | 97, 108 | 98 | 5.55 | 11.8 | 1.10 | 39.6, 34.7 | 10.2 |
| Real network, 50 at once | 2 × 50 | Worst 83 | Worst 21 | | | 16.3 | | 11.6, 5.43 | 0.19 |
| 321 MB with 3,032 MB of history | 4 | 15, 29 | 11, 12 | 28 | 1.39 | 0.98 | 1.11 | 4.39, 3.03 | 0.03 |
| Loopback, `fa871b1` | 10 | 68, 504 | 20, 112 | 54 | 1.62 | 1.83 | 2.26 | 11.3, 6.88 | 1.04 |
| Loopback, `3f3f8458` | 10 | 12,153, 13,860 | 12,447, 13,890 | 157 | 2.61 | 1.56 | 1.12 | 24.5, 19.5 | 4.94 |
| Loopback, the baseline `ec553a3` | 10 | 739, 3,755 | 328, 3,617 | 88 | 6.85 | 1.84 | 2.23 | 23.6, 16.2 | 2.79 |

The last three ran in turn, once each. Their stalls follow the steal and compare nothing; only the copied bytes do.
[Three alternating runs against `fa871b1`](figures-before-0.4.0.md#moves-on-loopback-and-on-a-limited-link) exist for an earlier commit.
On the real network the closed loop reaches 4,244 transactions a second, so the standard move's 3,000 leave little capacity to clear a backlog.
The old account's read p99 was 2.56 ms after the switch and 1.42 ms without a move.

One run on the real network and two with 50 moves at once reached timeouts of 120 to 200 s, while the host withheld about 10 CPUs.

### An account of 8 GB

`bench/targets.py move-old --repeats 1 --history-ratio 1 --mover-megabytes 8100 --moves 2` on `36ca71f0`, with a steal of 0.15. The history is only as
large as the tables: eight times that, on two copies and in the archive, needs over 200 GB, and the disk had 79 GB.

| | In a move | Without |
|---|---|---|
| Duration | 27 and 34 s for 8,595 MB, 284 MB/s | |
| Stall: median, worst, ms | 388, 510 | 163, 240 |
| Longest service, ms | 350 | 59 |
| Read p99 in the second after the switch, ms | 5.9 | 1.84 |
| Neighbours' p99, ms | 48.3 | 12.5 |

No client saw an error. The final `verify` had not ended after two minutes, when the run's timeout stopped it. Free disk space fell from 33 to 13 GB
meanwhile, and whether that use is bounded was not examined. An earlier attempt on `3f3f8458` reached its timeout of 520 s at an unknown step.

### Others

| Benchmark | Commit | Figures |
|---|---|---|
| `drain`, alternately | `b7c56aa6` | 21.9; 8.0; 7.0 s, stall 245; 74; 42 ms, steal 0.11; 0.12; 0.07 |
| | `36ca71f0` | 6.2; 12.2; 12.0 s, stall 22; 98; 44 ms, steal 0.07; 0.39; 0.05 |
| `heavy-account`, the mix, 10 moves | `3f3f8458` | Stall: median 50 ms and worst 578 ms, against 22 and 79 ms without moves. No error, steal 0.2 to 0.3. The run's timeout ended it before its final checks. |
| `abusive-tenant` | `3f3f8458` | Unusable: under steal, the p99 alone was 68 ms. The ratios were 3.6 for scans and 0.03 to 0.28 for the others. |
| `archive-dense`, 6 s | `3f3f8458` | 59,695; 54,427 commits/s, against 68,166; 59,784 without an archive. Lag 3.7; 3.5 s, steal 0.01. |
| `tail-replay` | `3f3f8458` | 253,863 replayed a second, against 95,424. A first attempt failed, since its 1,024 connections exceeded the account's limit. |
| `overload --cpus 2` | `36ca71f0` | Goodput 66% of 2,708 pages/s, normal after 1.25 s, no role change |
| `import_account.py` | `36ca71f0` | Writes paused 99 ms in the import and 88 ms in the rollback, with no lost write |
