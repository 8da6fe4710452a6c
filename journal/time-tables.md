# Where the time of a move goes

The tables come from `bench/run move --breakdown FILE` and `bench/time_table.py`; [the benchmarks' manual](../bench/README.md#where-a-moves-time-goes)
defines each column. [The fleet](fleet-time-tables.md) has tables of its own.

All runs used an otherwise idle AMD EPYC virtual machine with 32 CPUs, 128 GiB and one virtual disk. Three servers and the clients
have 8 CPUs each, and talk over loopback. s0 serves the neighbours and holds every client's connection, so an account that has moved
away is reached through s0. A *peer* is s1 or s2. Times are in ms.

With one move at a time, "half, 90%, last" ranges over the moves instead of over machines.

## Before the speed work: `f6c4969b`

### The standard move

Three runs of `bench/run move --moves 67`, 201 moves in all. Steal was 0.02 CPUs in each run. No client saw an error.

| | Half | 90% | 99% | Last | Limit | Half divided by the limit |
|---|---|---|---|---|---|---|
| Duration | 1,131 | 1,435 | 1,698 | 1,802 | 194 | 5.8 |
| Stall | 15.2 | 25 | 69 | 211 | 0.4 | 38 |
| Stall of an equally long window without a move | 11.3 | 16.1 | 23 | 35 | | |

The runs' own median stalls were 14.2, 16.3 and 15.8, and their worst 211, 69 and 83. A move cost 4.7 to 5.1 CPU seconds per GB.

**The limit.** A move must write the tables' 369 MB once. It copied 417 MB, with the commits that the archive lacked.

| Resource | Measured rate | 369 MB | 417 MB |
|---|---|---|---|
| Disk: direct writes of 4 MiB, then a sync | 1,901 MB/s | **194** | 219 |
| Loopback: four TCP connections from one Python process, so a low estimate | 1,973 MB/s | 187 | 211 |
| CPU: both ends of TCP and of AES-GCM, spread over 16 CPUs | 1.63 s per GB | 38 | 42 |

The stall's limit is one transaction that meets the switch: five statements, the standby's acknowledgement and the hand-over, at 0.017 to
0.085 ms for a round trip between two idle processes, and two syncs of 0.115 ms. That is 0.4 to 0.8 ms. It counts no CPU time and no
queueing, although a stall is the worst of about 4,000 transactions on a server that is two-thirds busy.

| Phase | Duration: half | 90% | Last | Longest wait in it: half | 90% | Last | Moves whose stall fell here |
|---|---|---|---|---|---|---|---|
| The command starts (not part of the duration) | 134 | 160 | 177 | 8.2 | 15.3 | 31 | 12 |
| Prepare: the directory, the feed, admission | 11.4 | 18.0 | 34 | 7.2 | 14.5 | 31 | 9 |
| Snapshot | 135 | 193 | 310 | 7.8 | 16.2 | 35 | 16 |
| Send | **595** | 779 | 988 | **13.4** | 23 | 211 | **131** |
| Install | 25 | 36 | 62 | 6.1 | 9.1 | 27 | 1 |
| Catch up: warm-up, tail and probes, until the fence | **333** | 537 | 697 | 9.7 | 14.7 | 83 | 22 |
| Switch: from the fence to the first commit | 3.0 | 4.0 | 7.5 | 7.6 | 10.3 | 64 | 1 |
| Finish | 1.5 | 2.6 | 5.4 | 7.6 | 10.8 | 64 | 0 |
| Until 100 ms after the command (not part of the duration) | 118 | 121 | 127 | 8.4 | 12.2 | 64 | 9 |

| Single requests, runs 1; 2; 3 | Median | p99 | Median without a move | p99 without a move |
|---|---|---|---|---|
| The moving account's transactions | 3.43; 3.57; 3.88 | 9.8; 10.7; 11.3 | 3.02; 3.13; 3.38 | 7.3; 7.9; 8.0 |
| The neighbours' writes | 1.46; 1.50; 1.55 | 4.7; 4.7; 4.7 | 1.25; 1.27; 1.30 | 3.7; 4.1; 3.5 |

Percent of each server's 8 CPUs, over the fastest 90% of the moves. Steal and other processes were each under 0.5%.

| Server | Computing | TCP and TLS | File system | Other kernel | Idle, waiting for the disk | Idle | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|
| s0 without a move | 35 | 21 | 2 | 8 | 4 | 28 | 1.1 |
| s0 as source | 41 | 23 | 3 | 9 | 4 | 19 | 2.7 |
| s0 as destination | 37 | 27 | 6 | 10 | 6 | 14 | 3.7 |
| A peer without a move | 12 | 5 | 3 | 4 | 4 | 71 | 0.3 |
| A peer as source | 22 | 14 | 3 | 6 | 5 | 50 | 1.0 |
| A peer as destination | 12 | 6 | 6 | 3 | 9 | 63 | 0.7 |
| The third server | 8 | 6 | 4 | 5 | 5 | 71 | 0.2 |

**Why the last were last.** The machine's state is sampled every 50 ms.

| | ms | Source | Phase | Steal, CPUs | Disk, MB/s | Disk's queue | Threads waiting for a CPU | Longest service | Neighbours' longest wait |
|---|---|---|---|---|---|---|---|---|---|
| Median move | 1,131 | | | 0.0 | 447 | 3.7 | 4.1 | | |
| Slowest moves | 1,802 | s0 | Catch up | 0.0 | 364 | 3.6 | 3.2 | | |
| | 1,709 | s0 | Send | 0.0 | 371 | 3.4 | 3.8 | | |
| | 1,698 | s0 | Catch up | 0.0 | 344 | 3.3 | 5.8 | | |
| | 1,660 | s0 | Catch up | 0.1 | 408 | 3.8 | 5.2 | | |
| Median stall | 15.2 | | | 0.0 | 720 | 4.5 | 6.0 | | |
| Longest stalls | 211 | s2 | Send | 0.1 | 632 | 4.4 | 8.2 | 147 | 16.4 |
| | 83 | s0 | Catch up | 0.0 | 55 | 2.4 | 4.3 | 22 | 3.4 |
| | 69 | s1 | Send | 0.0 | 1,512 | 21 | 7.6 | 67 | 61 |
| | 49 | s0 | Send | 0.3 | 1,024 | 6.0 | 5.5 | 34 | 9.8 |

- **The duration is mostly waiting.** No server is saturated, and the disk runs at 24% of its rate. Its phases run one after another:
  only `send` moves the bulk of the bytes, at 37% of the disk's rate, and `catch up` takes 29% of the move.
- The four slowest moves all left the busy s0, and three of them lost their time between the copy and the fence. Neither steal nor the disk was high.
- **The stall is not the switch.** That has the longest wait in 1 move of 201, and `send` in 131. Three quarters of the median stall are there without a move.
- **s0 is busy**: two-thirds of its CPUs without a move, and 80% as a destination, when 3.7 threads wait for a CPU on average.
- The longest stalls differ. That of 69 ms is the disk: its queue was five times the usual, and the neighbours waited as long.
  That of 83 ms is a backlog: no transaction took over 22 ms from its actual start. In that of 211 ms one transaction took 147 ms, while the neighbours
  and the disk were normal, so only the moving account or its connections waited; the cause was not traced.

### The same beside two busy processes on each server's CPUs

Three runs of `bench/run move --moves 12 --busy-processes 2`, alternating with those above. Steal was 0.03 to 0.05. The limit for its 328 MB is 198 ms.

| | Half | 90% | Last |
|---|---|---|---|
| Duration | 1,158 | 1,462 | 1,738 |
| Snapshot; send; catch up | 156; 634; 323 | 236; 912; 406 | 285; 1,178; 473 |
| Switch | 4.9 | 7.1 | 8.3 |
| Stall | 66 | 188 | 254 |
| Stall without a move | 29 | 93 | 379 |

The runs' median stalls were 96, 64 and 54. The stall fell in `send` in 27 moves of 36, and at the switch in 3.

| Single requests, runs 1; 2; 3 | Median | p99 | Median without a move | p99 without a move |
|---|---|---|---|---|
| The moving account's transactions | 5.58; 4.61; 4.59 | 145; 55; 49 | 4.72; 4.05; 3.62 | 235; 16.6; 13.2 |
| The neighbours' writes | 2.13; 1.83; 1.79 | 8.1; 7.8; 7.6 | 1.74; 1.58; 1.42 | 7.1; 7.3; 6.4 |

| Percent of the CPUs | Computing | TCP and TLS | File system | Other kernel | Other processes | Idle, waiting for the disk | Idle | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|---|
| s0 without a move | 32 | 20 | 2 | 7 | 16 | 4 | 18 | 1.9 |
| s0 as source | 36 | 22 | 3 | 8 | 16 | 3 | 13 | 3.3 |
| s0 as destination | 34 | 26 | 5 | 8 | 15 | 4 | 9 | 4.6 |
| A peer as source | 20 | 13 | 5 | 6 | 23 | 4 | 29 | 1.2 |
| A peer as destination | 10 | 6 | 8 | 4 | 26 | 8 | 38 | 0.8 |

**These stalls are backlogs.** In the four longest, of 188 to 254 ms, no transaction took over 35 ms from its actual start, and no neighbour waited over 11 ms.
A connection has 10.7 ms for each transaction; once five round trips take longer than that, its queue grows. Three of the four were moves to s0, when s0
forwards the account's statements and receives its copy at once. Its CPUs were still 13% idle while 4.6 threads waited, probably because its event loops are pinned.

### The largest account

The disk had 79 GB free. With `--mover-megabytes 9000`, the copies, their history and the archive left 13 GB of it; with 7000 they left 27.
Two runs of six moves gave no figures, because a timeout of 540 s ended the first during its moves, and the second during the final `verify`.
Two shorter runs are [below](#the-largest-account-before-and-after).

## After the speed work: `3ef429e5`

These runs did not alternate with those above, and their host withheld more CPU time. Differences between the two sets are therefore no measured gains or losses.

### The standard move

Three runs of `bench/run move --moves 67`, 201 moves in all. Each passed its checks of the data.

| Run | Steal | Stall: median | Worst | Median without a move | CPU-s per GB |
|---|---|---|---|---|---|
| 1 | 1.05 | 54 | 6,369 | 33 | 5.5 |
| 2 | 0.14 | 13.1 | 48 | 9.9 | 5.7 |
| 3 | 0.02 | 11.4 | 524 | 8.2 | 4.2 |

| All runs | Half | 90% | 99% | Last | Limit | Half divided by the limit |
|---|---|---|---|---|---|---|
| Duration | 1,345 | 1,846 | 3,797 | 4,375 | 213 | 6.3 |
| Stall | 14.3 | 315 | 5,943 | 6,369 | 0.4 | 36 |
| Stall without a move | 10.3 | 279 | 5,336 | 6,727 | | |

The tables had 378 MB, and a move copied 427. The limit is the disk's, at 1,778 MB/s; loopback needs 175 ms and the CPUs 45.

| Phase | Duration: half | 90% | Last | Longest wait in it: half | 90% | Last | Moves whose stall fell here |
|---|---|---|---|---|---|---|---|
| The command starts (not part of the duration) | 144 | 162 | 235 | 7.0 | 186 | 6,369 | 12 |
| Prepare | 12.4 | 26 | 76 | 5.4 | 171 | 6,258 | 1 |
| Snapshot | 178 | 296 | 659 | 6.6 | 212 | 6,225 | 10 |
| Send | **745** | 1,049 | 2,923 | **13.7** | 315 | 5,972 | **133** |
| Install | 35 | 60 | 179 | 5.6 | 151 | 5,949 | 0 |
| Catch up | 274 | 544 | 1,313 | 8.4 | 185 | 6,164 | 17 |
| Switch | 3.5 | 5.5 | 16.6 | 7.3 | 160 | 6,164 | 9 |
| Finish | 1.6 | 3.2 | 9.4 | 7.3 | 160 | 6,173 | 0 |
| Until 100 ms after the command (not part of the duration) | 118 | 121 | 135 | 7.9 | 169 | 6,221 | 19 |

| Single requests, runs 1; 2; 3 | Median | p99 | Median without a move | p99 without a move |
|---|---|---|---|---|
| The moving account's transactions | 5.44; 3.37; 3.14 | 5,684; 9.6; 191 | 4.57; 3.08; 2.91 | 6,013; 7.0; 160 |
| The neighbours' writes | 1.85; 1.50; 1.40 | 13.5; 4.5; 35 | 1.47; 1.31; 1.23 | 12.3; 3.4; 55 |

| Percent of the CPUs | Computing | TCP and TLS | File system | Other kernel | Idle, waiting for the disk | Idle | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|
| s0 without a move | 34 | 22 | 2 | 9 | 4 | 28 | 1.1 |
| s0 as source | 39 | 24 | 3 | 12 | 3 | 19 | 2.9 |
| s0 as destination | 35 | 28 | 6 | 12 | 6 | 14 | 3.9 |
| A peer without a move | 13 | 6 | 4 | 4 | 7 | 65 | 0.2 |
| A peer as source | 22 | 15 | 4 | 7 | 6 | 45 | 0.9 |
| A peer as destination | 12 | 6 | 7 | 4 | 11 | 60 | 0.6 |
| The third server | 8 | 6 | 2 | 6 | 10 | 68 | 0.1 |

| Why the last were last | ms | Source | Phase | Steal, CPUs | Disk, MB/s | Disk's queue | Threads waiting for a CPU | Longest service | Neighbours' longest wait |
|---|---|---|---|---|---|---|---|---|---|
| Median move | 1,345 | | | 0.0 | 399 | 4.2 | 4.2 | | |
| Slowest moves | 4,375 | s0 | Send | 6.3 | 161 | 3.7 | 7.1 | | |
| | 3,920 | s0 | Send | 5.2 | 178 | 3.6 | 6.3 | | |
| | 3,797 | s2 | Send | 8.8 | 164 | 3.5 | 7.2 | | |
| | 3,537 | s2 | Send | 0.0 | 198 | 4.6 | 2.4 | | |
| Median stall | 14.3 | | | 0.0 | 623 | 4.9 | 5.1 | | |
| Longest stalls | 6,369 | s0 | Command | 2.0 | 98 | 2.9 | 2.4 | 24 | 4.4 |
| | 6,221 | s2 | After | 6.3 | 25 | 2.4 | 2.0 | 67 | 18.1 |
| | 5,943 | s0 | Catch up | 0.2 | 100 | 2.5 | 2.0 | 30 | 5.8 |
| | 5,135 | s2 | After | 7.2 | 115 | 4.9 | 1.9 | 51 | 17.9 |

- The stalls of seconds are backlogs in run 1, whose steal came in bursts of up to 9 CPUs. No transaction in those four took over 67 ms from its actual start.
- Run 3 had no steal, yet a stall of 524 ms, a move of 3.5 s, and a p99 of 160 ms without a move. The neighbours waited too. The cause was not traced.
- **No shorter move is shown.** `catch up` is 59 ms shorter than before, but `snapshot` and `send` are 193 ms longer. Whether the host or the code lengthened them needs alternating runs.

### The same beside two busy processes on each server's CPUs

Only one run, of 18 moves, with a steal of 1.3 CPUs. The limit for its 336 MB is 182 ms, on loopback.

| | Half | 90% | Last |
|---|---|---|---|
| Duration | 1,473 | 2,704 | 3,915 |
| Snapshot; send; catch up | 220; 973; 267 | 479; 1,714; 622 | 799; 2,250; 788 |
| Switch | 3.6 | 7.2 | 8.5 |
| Stall | 21 | 240 | 406 |
| Stall without a move | 12.1 | 269 | 470 |

The stall fell in `send` in 11 moves. The three longest met a steal of 4.2 to 5.5 CPUs, and none of their transactions took over 36 ms from its actual start.
The longest without steal was 76 ms. The busy processes got 9 to 11% of s0's CPUs, against 15 to 16% before.

### The largest account, before and after

Each row is one observation on a loaded host, unlike this page's other runs, and the two did not alternate. Each has two moves of an account of 7.2 GB, without `verify`.
The limit for the duration is 3.7 s.

| Moves 1; 2 | Duration, s | Stall, ms | Steal, CPUs |
|---|---|---|---|
| Before the speed work | 13.2; 28.4 | 132; 389 | |
| `4cfa6c8b` | 21.7; 40.9 | 269; 25,700 | 0; 8 |

**A regression is not ruled out**: even the move without steal took 21.7 s, against 13.2 s for the first move before.

### The real network

`unshare --net bench/run move --real-network` of `8418d401`, alternating with the server program of `c7f2cd31` under the same benchmark. Times are in seconds.
A backlog grows with a run's length, so compare the two by their rates; the schedule has 3,000 transactions a second.

| Program, moves | Steal | Stall: median | Worst | Without a move: median | Worst | Transactions/s | Longest service | Duration | Round trip in ms: median, p99 |
|---|---|---|---|---|---|---|---|---|---|
| `c7f2cd31`, 4 | 4.75 | 8.4 | 15.2 | 10.3 | 15.8 | 2,104 | 0.07 | 5.1 | 0.50, 2.3 |
| `8418d401`, 8 | 4.86 | 6.5 | 26.7 | 8.4 | 29.0 | 2,119 | 0.09 | 4.8 | 0.53, 3.5 |
| `c7f2cd31`, 4 | 6.22 | 7.7 | 22.5 | 12.3 | 25.9 | 1,682 | 0.09 | 5.2 | 0.58, 3.8 |
| `8418d401`, 8 | 1.55 | 2.2 | 8.0 | 2.9 | 8.0 | 3,005 | 0.06 | 4.5 | 0.46, 1.9 |
| `c7f2cd31`, 4 | 1.32 | 2.9 | 3.4 | 3.3 | 3.6 | 2,981 | 0.06 | 4.8 | 0.44, 1.8 |
| `8418d401`, 8 | 3.89 | 16.8 | 25.5 | 17.7 | 26.5 | 2,177 | 0.08 | 4.7 | 0.51, 2.8 |

**That no move stalls for 2 s at a steal under 1 CPU is not shown**: no run had so little steal, and every run stalled for longer. At a similar steal, the two programs reach the same rate.
The load's own wake-ups may cause some of the steal, which was under 0.1 in the saturated writes that followed five of the six runs.

### Saturated commits through a gateway

`bench/run standard --copies 2 --seconds 4 --gateway --gateway-cpus server`. The first two rows alternated, and so did the last two. Runs marked * had a steal of 0.8 to 1.8; the others had at most 0.3.

| | Autocommit writes/s | Their p99 | Transactions/s | Their p99 | Pages/s |
|---|---|---|---|---|---|
| `c7f2cd31` | 74,100; 63,400*; 85,100 | 24; 26*; 22 | 22,800; 16,100*; 24,800 | 95; 127*; 84 | 5,220; 4,070*; 4,920 |
| `8418d401` | 66,500; 37,500; 52,000 | 51; 55; 43 | 19,000; 15,400; 18,300 | 175; 183; 166 | 4,740; 4,040; 5,250 |
| `3ef429e5` | 40,500*; 72,600; 64,200 | 59*; 47; 61 | 15,400*; 23,200; 19,400 | 214*; 129; 156 | |
| The same with `real_time_priority = false` | 81,000; 87,800; 71,800 | 25; 23; 27 | 22,600; 24,900; 21,500 | 94; 84; 91 | |

**The real-time policy costs throughput when a gateway shares the server's CPUs.** In the two pairs without steal it cost 11 and 17% of the writes and 7 and 10% of the transactions,
and doubled the writes' p99. Without it, the figures are those of `c7f2cd31`.

### Verdicts

| Target | Verdict | What stands in the way | Measurement |
|---|---|---|---|
| T1: 1.25 times the stall without a move, and a p99 of 10 ms | **Missed.** The median is 1.6, 1.3 and 1.4 times, and 1.7 beside busy processes. The best run's worst stall is 48 ms. | s0 is two-thirds busy without a move, and the copy competes for the rest. With 10.7 ms for each transaction of a connection, steal becomes a backlog. | The median stall without a move is already 8 to 10 ms. 133 of 201 stalls fell in `send`, and 3.9 threads wait on s0 as a destination. See [the waits of a transaction](cpu-shortage.md) and [the flat profile](request-cpu.md). |
| T2: 0.6 s, 70% of the disk or 80% of the link, 1.5 CPU-s per GB | **Missed**, with 1.35 s, 18% of the disk, 62 to 65% of the link and 4.2 to 5.7 s. The bytes meet it, at 1.13 times the tables without archive traffic. | The phases run in turn, and only `send` moves the tables. TCP and encryption alone exceed the CPU target. | The other phases take about 0.5 s, and `send` reaches 32% of the disk's rate. TCP and AES-GCM need 1.9 CPU-s per GB here. See [the copy's phases](copy-phases.md#what-stands-in-the-way). |
| T11: a drain in 4 s, with a stall of 30 ms | **Missed** when last measured, during the speed work: 7.8 to 9.3 s, with stalls of 16 to 211 ms, in single runs of four variants. Not run on this commit. | Probably the drained server's discards on the shared disk; pacing them was not tried. | [Discards were outstanding](copy-phases.md#what-stands-in-the-way) for 4.5 to 8.5 s of each drain. |

### Not measured

The largest account has no table of phases, before or after. Later commits were compared with [the baseline](baseline.md#c697e910-with-two-copies) and with [`c7f2cd31`](cost-of-fixes.md#all-changes-since-040-b1cb0657-against-c7f2cd31).
`bench/run drain`, `bench/drain.py` and `bench/hot_move.py` did not run on this machine at this commit.
