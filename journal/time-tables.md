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
