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
