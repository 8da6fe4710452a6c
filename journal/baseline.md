# The `baseline` commit

The tag `baseline` is commit `ec553a3`, the first version that moved a busy account end to end. Later
versions are measured against it. The current benchmark can still drive it:

```sh
TENANTDB_BUILD=../baseline/build bench/run standard --copies 1
```

## Figures

These were taken afterwards, not when the tag was made. The baseline, commit `c0291e9` and MariaDB
10.11 ran on one otherwise idle 32-core virtual machine within 15 minutes, each server on 8 CPUs.
[Performance](../docs/performance.md) has the commands. Throughput and latency are the median and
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

## Later commits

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
