# The cost of the correctness fixes

*Old* is `f901cce`, and *new* is `a97c2b0`; later fixes are not measured. Both have the same benchmark code. They ran
alternately, without a warm-up run, on an otherwise idle AMD EPYC virtual machine with 32 CPUs, 128 GiB and one disk.
[Performance](../docs/performance.md) defines the terms. After `make build`, each run was:

```sh
bench/run standard --repeats 1 --copies 2 --seconds 5 --systems tenantdb
bench/run move --repeats 1 --moves 8 --report move.json
bench/run failover-kill --repeats 1 --faults 2 --seconds 2
```

## Every run

Columns are in the order of the runs. Times are in ms, and a move's figures are medians unless named otherwise.

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Autocommit writes/s | 103,916 | 70,139 | 84,192 | 90,103 | 90,553 | 69,837 |
| Transactions/s | 42,311 | 24,340 | 32,377 | 28,576 | 25,908 | 25,828 |
| Page loads/s | 9,206 | 7,878 | 7,571 | 8,539 | 8,490 | 7,528 |
| Server CPU µs for a write | 82.9 | 124 | 102 | 95 | 94.5 | 123 |
| For a transaction | 219 | 388 | 285 | 329 | 362 | 362 |
| For a page load | 915 | 1,103 | 1,150 | 1,008 | 1,007 | 1,146 |
| Commit median at 20,000/s | 1.07 | 1.25 | 1.35 | 1.36 | 1.21 | 1.49 |
| Commit p99 at 20,000/s | 1.90 | 2.56 | 3.49 | 3.25 | 2.93 | 3.28 |
| Highest steal of a load | 0.008 | 0.086 | 0.042 | 0.012 | 0.013 | 0.077 |
| Move: stall | 17.9 | 40.7 | 15.9 | 26.9 | 13.7 | 24.2 |
| Worst stall | 26.8 | 49.2 | 28.2 | 61.0 | 24.6 | 48.9 |
| Stall without a move | 8.31 | 22.1 | 11.7 | 15.8 | 9.16 | 13.0 |
| Worst without a move | 23.8 | 61.1 | 15.7 | 49.6 | 18.8 | 56.9 |
| Pause | 1.41 | 2.06 | 1.52 | 1.71 | 1.55 | 1.85 |
| Fence to first write | 3.36 | 4.08 | 3.29 | 4.41 | 3.44 | 3.91 |
| Until the switch | 1,008 | 1,441 | 936 | 1,429 | 964 | 1,687 |
| Duration | 1,493 | 1,441 | 1,479 | 1,429 | 1,571 | 1,687 |
| Worst duration | 1,834 | 1,592 | 1,822 | 2,514 | 1,818 | 2,433 |
| MB before the switch | 351 | 719 | 351 | 717 | 350 | 728 |
| MB in all | 716 | 719 | 717 | 717 | 720 | 728 |
| Copy, MB/s | 497 | 504 | 478 | 494 | 475 | 430 |
| Disk, MB/s | 1,920 | 1,818 | 1,633 | 1,835 | 1,905 | 1,261 |
| Neighbours' p99 | 5.93 | 7.62 | 6.90 | 7.37 | 6.76 | 7.76 |
| The same without a move | 5.10 | 5.00 | 5.61 | 3.84 | 6.46 | 6.05 |
| Steal during the moves | 0.070 | 0.100 | 0.026 | 0.076 | 0.029 | 0.101 |
| Failovers after a kill | 67.2, 70.5 | 64.8, 71.8 | 77.5, 97.9 | 59.2, 72.4 | 69.2, 77.4 | 56.5, 73.2 |
| Their client errors | 0 | 0 | 0 | 0 | 0 | 0 |

| Run | Each move's stall, old | New |
|---|---|---|
| 1 | 17.8, 14.3, 17.9, 18.5, 11.5, 18.6, 26.8, 16.0 | 48.5, 49.2, 23.3, 45.3, 24.9, 36.2, 34.4, 46.2 |
| 2 | 28.2, 25.6, 15.0, 14.4, 10.6, 16.8, 10.2, 27.6 | 49.6, 25.7, 13.9, 59.4, 22.0, 26.8, 61.0, 26.9 |
| 3 | 19.1, 24.6, 21.7, 13.3, 12.0, 14.1, 9.2, 12.2 | 44.0, 48.9, 27.7, 20.8, 19.0, 17.1, 18.5, 40.1 |

## Conclusions

- **A move's stall nearly doubled**: the median of 24 moves rose from 16 to 31 ms, and the worst from 28 to 61 ms.
  The stall without a move rose too, in every run, so the cause may lie outside the hand-over. It was not traced.
- **The switch comes about 0.5 s later**, because the history is now copied before it. The duration shows no change.
- **Throughput is probably lower.** The medians fell by 23% for autocommit writes and 20% for transactions, to below
  the old ranges. But the ranges overlap, and the two slow new runs had the most steal, so three runs of 5 s
  do not establish the size. The 7% for page loads is within the old range.
- Failover after a kill is no slower.

Not measured: the cost of each single fix, and one copy, where each group of commits now needs a second `fdatasync`.
