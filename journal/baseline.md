# The `baseline` commit

The tag `baseline` is commit `ec553a3`, the first version that moved a busy account end to end. Later
versions are measured against it. The current benchmark can still drive it:

```sh
TENANTDB_BUILD=../baseline/build bench/run standard --copies 1
```

## Figures

These were taken afterwards, not when the tag was made. The baseline, commit `c0291e9` and MariaDB
10.11 ran on one otherwise idle 32-core virtual machine within 15 minutes, each server on 8 CPUs.
[Performance](../docs/performance.md) has the current commands. Throughput and latency are the median and
range of three runs of 6 s with one copy.

| | Measure | `baseline` | `c0291e9` | MariaDB |
|---|---|---|---|---|
| T1 | Write stall, two copies: median, worst, ms | 35.5, 43.4 (6 moves) | 22.7, 39.8 (20 moves) | Not measured |
| | The same without a move | 20.8, 28.4 | 10.5, 20.9 | |
| | The servers' pause, median, ms | 4.49 | 2.89 | |
| T2 | Duration of a move, median | 1.18 s for 690 MB | 1.16 s for 734 MB | Not measured |
| T3 | Autocommit writes/s | 78,339 (75,890–78,940) | 111,650 (91,939–117,097) | 27,390 (25,920–29,001) |
| | Transactions/s | 24,911 (24,023–26,301) | 33,921 (30,377–35,666) | 11,919 (11,636–12,157) |
| T4 | Commit p99 at 20,000/s, ms | 2.29 (2.00–2.33) | 1.46 (1.41–1.54) | 4.79 (4.49–5.21) |
| T5 | Page loads/s | 10,413 (10,352–10,785) | 13,115 (12,669–13,300) | 4,661 (4,576–5,298) |
| | Their p99, ms | 9.47 (9.41–9.60) | 13.4 (8.78–15.6) | 38.4 (31.4–39.0) |
| T7 | Neighbours' p99 in and between moves, ms | 13.8, 12.7 | 7.53, 5.01 | |

Since the baseline, autocommit has gained 43%, transactions 36% and page loads 26%. The p99 of page
loads was worse in two of three runs; the cause is not known. A move takes as long as before.

## How far the comparison holds

- `c0291e9` and MariaDB alternated, each on one dataset that grew over its three runs. The baseline
  ran once before them and twice after, each time on a new dataset.
- Each version's moves are one run, and of too few moves for a p99.
- The gains are those of all changes together. [Speed of the commit path](commit-path-speed.md),
  [engine](engine-choice.md), [plan cache](plan-cache.md) and [cutover](cutover.md) have what was
  measured of each.

## Up to `f1df328`

The baseline was not run again, so these gains compare separate runs on the same type of machine.
MariaDB's autocommit rate was 9% higher in the later runs, which indicates the drift.

| Measure | `baseline` | `2ffc44f` (moves: `f1df328`) | Change |
|---|---|---|---|
| Autocommit writes/s | 78,339 | 132,822 (131,309–138,811) | +70% |
| Transactions/s | 24,911 | 35,875 (34,930–41,266) | +44% |
| Page loads/s | 10,413 | 12,851 (12,471–13,630) | +23% |
| Their p99, ms | 9.47 | 14.3 (9.75–14.9) | Worse; the cause is not known |
| Commit p99 at 20,000/s, ms | 2.29 (6 s) | 1.89 (45 s) | −17% |
| Write stall: median, worst, ms | 35.5, 43.4 (6 moves) | 16.0–18.7, 43.1 (200 moves) | The median halved |
| Duration of a move | 1.18 s for 690 MB | 1.37–1.47 s for 878 MB | About the same rate |

Against `c0291e9`, only autocommit gained more than the ranges. [The cost of a statement](statement-cost.md)
and [the stall of a move](move-stall.md) list the changes; none was timed alone on the idle machine.

Worse runs and failures:

- With two copies, `8602d3f` ran 21,329 transactions/s, and had a p99 of 7.2 ms at 20,000 commits/s.
- `670b2c0` had a worst stall of 51.4 ms in 20 moves. With 1,000 connections and 200 ms transactions,
  `e0b8a81` had a median of 29.2 ms and a worst stall of 52.7 ms.
- A drain took 10.4 s at `e0b8a81` and 11.1 s at `f1df328`, against 8.2 s earlier. In the last run the
  virtual CPUs waited 76 s in total for the host.
- The first comparison on data larger than memory was unfair. With 256 MiB of cache each, tenantdb held
  984 MiB and MariaDB 490 MiB, and the ratios were 9.9 and 1.9. A 768 MiB buffer pool made them 3.8 and 1.1.

## Change by change

Seven builds ran in turn under one load generator, each on a new dataset, for 5 s per load with one copy
and 8 CPUs. Of three rounds, the third lost 1.5 to 4 CPUs to the hypervisor from its second build on. It is
in parentheses, and compares nothing. Thousand operations/s:

| Build | Changes since the previous row | Autocommit | Transactions | Gain |
|---|---|---|---|---|
| `ec553a3` | The baseline | 80, 85, 78 | 27.0, 27.3, 25.0 | |
| `6d48686` | Query planning, account limits, fiber stacks | 97, 90 (86) | 25.1, 22.7 (5.9) | +13%, **−12%** |
| `108f053` | Only plans shared between databases | 112, 108 (48) | 36.3, 31.4 (6.6) | +18%, +42% |
| `c0291e9` | Pinned level 0 filters, short time slices, WAL shares | 121, 110 (57) | 41.2, 37.7 (11.0) | +5%, +17% |
| `6cb5c80` | Bulk loops, and correctness fixes | 135, 125 (56) | 39.6, 38.9 (12.0) | +13%, 0% |
| `7d2a276` | Reply bursts, stack prefetch, reads on the loop | 116, 127 (91) | 38.1, 38.5 (17.2) | **−6%**, −2% |
| `58233da` | Allocator decay, flush prefetch, range cache | 132, 119 (49) | 45.3, 37.4 (11.2) | +3%, +8% |

Two runs of one build differ by up to 20%, so only the gain of shared plans and the total (+52% and +52%)
are established. The changes of `7d2a276`, estimated at 5 to 10% on a busy machine, show no gain here.

| Measure, same rounds | `ec553a3` | `c0291e9` | `58233da` |
|---|---|---|---|
| Commit p99 at 20,000/s, ms | 2.35, 2.15, 2.21 | | 1.29, 1.50 (10.3) |
| Page loads/s | 10,399, 10,767, 10,108 | | 13,538, 13,274 (5,950) |
| Their p99, ms: **worse** | 9.8, 9.2, 9.6 | | 19.3, 16.6 (29.6) |
| Stall over 8 moves: median, ms | 23.1, 28.4 (189) | 31.0, 23.6 | 19.6, 15.1 |
| Worst, ms | 58.8, 48.4 (315) | 41.1, 35.8 | 26.8, 29.6 |
| Median without a move, ms | 13.8, 15.3 (70.8) | 11.1, 9.8 | 9.6, 9.3 |
| Duration, s | 0.98, 1.07 (4.04) | 1.03, 1.05 | 1.00, 1.08 |

From `1aa6a04` to `d79273c` ([read-ahead, cached table ends, and a memtable index that grows in
steps](steady-state.md)), in three alternating runs of 8 s: autocommit 131, 124, 130 became 140, 142, 132,
and transactions 44.8, 38.9, 39.7 became 47.1, 45.2, 38.7.

Later changes were not alternated with their parents on an idle machine. These are separate runs:

| Commit | Moves | Stall: median, p90, worst, ms | Without a move: median, worst | Fence to first write, ms |
|---|---|---|---|---|
| `9fda1d2`, standard | 30 | 14.3, 53.1, 60.0 | 8.2, 45.5 | 6.1 |
| With 600 open transactions | 15 | 16.2, 25.5, 51.3 | 8.1, 11.8 | 8.1 |
| `40a5364`, standard | 50 | 13.2, 19.8, 34.8 | 7.6, 20.4 | 6.0 |
| | 50 | 14.0, 21.1, 24.0 | 8.2, 19.4 | 6.6 |
| With 566 s of steal time | 50 | 15.0, 93.1, 431 | 11.3, 207 | 6.4 |
| | 50 | 11.8, 20.9, 30.5 | 6.9, 18.9 | 5.3 |
| With 600 open transactions | 50 | 13.4, 21.2, 48.9 | 8.3, 34.7 | 6.0 |
| | 50 | 11.1, 20.5, 30.8 | 6.2, 18.9 | 6.5 |
| With 600 open transactions and 287 s of steal time | 50 | 13.4, 72.2, 260 | 7.5, 58.9 | 6.2 |
| | 50 | 13.1, 18.2, 24.7 | 7.1, 13.6 | 6.3 |

The neighbours' p99 rose 1.6 to 2.0 times during moves, against at most 1.5 at `f1df328`, because it fell
more between moves than during them. With steal time it rose 2.6 and 3.6 times. A drain at `9fda1d2` took
18.5 s while the hypervisor withheld four CPUs. Two of three drains at `40a5364` had a p99 of 421 and 716 ms
without steal time; the second already had 52 ms before the drain. Neither was traced.

## `c697e910`, with two copies

**Commits are faster than the baseline's, and page loads are 17% slower.** A move stalls for less than a third as long, and takes about as long for half the bytes.
Only the first pair of runs was undisturbed, so these are single observations.

The two ran alternately, the baseline first, on an otherwise idle virtual machine with 32 CPUs. The benchmark of `c697e910` drove both, with a new dataset for each load. The baseline has no archive.

```sh
bench/run autocommit transactions pages --repeats 1 --seconds 4 --systems tenantdb --copies 2 --tenantdb PATH
bench/run move --repeats 1 --moves 6 --tenantdb PATH
```

Parentheses give the steal in CPUs where it was 0.1 or more. A dash is a run whose moves reached the timeout of 180 s for both commands, while the host withheld 77 to 447 CPU-seconds.

| Runs 1; 2; 3 | `ec553a3` | `c697e910` | Ratio in the first pair |
|---|---|---|---|
| Autocommit writes, 1,000/s | 74.1; 83.8; 49.6 (0.4) | 106.9; 48.7 (2.6); 62.8 (0.2) | 1.44 |
| Transactions, 1,000/s | 24.9; 26.4; 18.6 (1.0) | 29.9; 13.7 (3.4); 15.6 (0.2) | 1.20 |
| Pages/s | 11,218; 11,425; 7,807 (0.2) | 9,343; 5,602 (3.2); 7,376 (0.2) | **0.83** |
| The standard move: median duration, ms | 1,103; –; – | 1,001; –; 1,446 (0.1) | 0.91 |
| Median stall, ms | 40; –; – | 12; –; 158 | 0.30 |
| The same without a move | 14.7; –; – | 8.8; –; 21 | 0.60 |
| Worst stall, ms | 112; –; – | 19; –; 348 | 0.17 |
| The same without a move | 23; –; – | 12; –; 199 | 0.54 |
| Pause, ms | 4.3; –; – | 1.4; –; 2.1 | 0.32 |
| Copied, MB | 700; –; – | 357; –; 365 | 0.51 |
| CPU seconds for each GB | 3.5; –; – | 5.3; –; 10 | **1.49** |

Against the baseline's second run, also without steal, the first three ratios are 1.28, 1.13 and 0.82. In the third pair, `c697e910` had 16% fewer transactions despite less steal.
Loads through a gateway were not compared.

## Tuning the peers

MySQL 9.6 had a commit p99 of 323 ms at 5,000 writes/s, with peaks in every second. Single runs of 4 to 6 s
on the standard server:

| Settings | p99 at 5,000/s, ms | Autocommit/s |
|---|---|---|
| MariaDB's tuning | 291, 185 | 16,925 |
| Schema and tablespace definition caches of 20,000 (our first guess) | 349 | 13,600 |
| Also low I/O capacity; also log writer threads; also a thread concurrency of 16 | 206; 384; 280 | 17,521; 16,922; 15,680 |
| One tablespace for all tables | 185 | 15,573 |
| No background flushing, no doublewrite, `O_DIRECT_NO_FSYNC` | 94 | 16,415 |
| **Kept:** no GTIDs, and a dependency history of 25,000 instead of 10 million | 911 directly after the load, 109 | 17,783 |
| That, with more purge threads and buffer pools | 952, 490 | 7,021 |
| That, without background flushing instead | 113, 104 | 16,804 |
| All three, with less spinning | 112, 115 | 16,897 |

The cause is **not found**. Commits wait for the binlog group's leader, and the longest waits below it are
on `fil_space_latch` and `undo_space_rseg_mutex`, at about 200 ms. A later run with the kept settings, beside
both other systems, reached only 10,010/s. MariaDB is faster than MySQL in every run, so the ratios use it.

MariaDB (28,101 autocommit writes/s and 11,413 transactions/s) gained nothing from one tablespace (24,583 and
11,449), from global instead of per-database grants (26,818 and 10,525), or from 256 connections (27,877).

## Long runs

Three alternating runs of 40 s on one growing dataset, with one copy, at `d79273c`. The hypervisor withheld
144 CPU-seconds in 10 minutes.

| | tenantdb | Checkpoints; compactions | MariaDB | Redo checkpointed, MB |
|---|---|---|---|---|
| Autocommit/s | 102,316, 114,620, 130,274 | 5–7; 362–470 | 21,327, 22,712, 27,060 | 0, 267, 635 |
| Transactions/s | 32,878, 38,616, 38,808 | 5–6; 250–317 | 8,628, 10,647, 9,910 | 0, 356, 268 |

MariaDB's 2 GiB of redo log postpones its first checkpoint past the first run. The same at `40a5364`, on
another machine of that type, without steal time:

| | tenantdb | Checkpoints; compactions | MariaDB | Redo checkpointed, MB |
|---|---|---|---|---|
| Autocommit/s | 149,905, 156,146, 145,906 | 8; 130–437 | 27,942, 25,752, 27,994 | 0, 351, 103 |
| Transactions/s | 45,272, 44,053, 46,118 | 6; 136–247 | 11,445, 11,003, 11,897 | 69, 368, 99 |

The ratios of the medians rose from 5.0 and 3.9 to 5.4 and 4.0. The baseline was not run beside `40a5364`.
Against its 5 s runs above, autocommit gained 87%, transactions 68% and page loads 32%. The p99 of page
loads, 11.6 ms, is still worse than its 9.6 ms.

Other results that got worse:

- A restart after `kill -9` took 1.95 s at `27f7e09`, beside a soak test and after 8 s of load, against
  0.87 s at `e0b8a81` after 4 s. The cause is not known.
- One hot row took 32,257 commits/s at `559e46f`, against 39,960 at `670b2c0`.
- With 51 million rows instead of 12.8 million, page loads fell from 1.1 times MariaDB's to 0.98 (4,351
  against 4,424, at `d79273c`). Three later runs gave 0.90, so dropping the last level's filters did not
  close the gap.
