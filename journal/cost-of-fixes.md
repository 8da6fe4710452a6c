# The cost of the correctness fixes

Five commits were each compared with `f901cce`, called *old*. The latest is `61f4e0b`.
The comparisons of `61f4e0b` and `cc65632` were disturbed by CPU steal.

Old and new ran alternately, without a warm-up run, on an otherwise idle AMD EPYC virtual machine with 32 CPUs, 128 GiB
and one disk. Each comparison had its own machine. The benchmark code is the same, except that the harnesses from `cc65632`
on set `storage.min_free_space` to 32 MiB, while that of `f901cce` leaves the default of 1 GiB. Their disk had 79 GiB free.
[Performance](../docs/performance.md) defines the terms. Prepare each checkout with
`make build && scripts/install-packages packaging/demo-packages.txt`: without those packages, `bench/run` fails at
`import pymysql`. Each run was:

```sh
bench/run standard --repeats 1 --copies 2 --seconds 5 --systems tenantdb
bench/run move --repeats 1 --moves 8 --report move.json
bench/run failover-kill --repeats 1 --faults 2 --seconds 2
```

Columns are in the order of the runs. Times are in ms, and a move's figures are medians unless named otherwise.

## `61f4e0b` on a busy host

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Autocommit writes/s | 101,398 | 85,372 | 37,122 | 82,679 | 45,204 | 98,823 |
| Their steal | 0.004 | 0.006 | 3.80 | 0.016 | 2.62 | 0.004 |
| Transactions/s | 33,940 | 29,398 | 12,115 | 28,502 | 11,372 | 31,867 |
| Their steal | 0.011 | 0.005 | 4.13 | 0.012 | 3.29 | 0.005 |
| Page loads/s | 9,178 | 8,224 | 5,616 | 8,092 | 3,841 | 8,354 |
| Their steal | 0.008 | 0.017 | 2.69 | 0.014 | 4.95 | 0.014 |
| Server CPU µs for a write | 84.4 | 98.2 | 222 | 105 | 176 | 87.9 |
| For a transaction | 271 | 316 | 791 | 330 | 834 | 296 |
| For a page load | 920 | 1,038 | 1,422 | 1,060 | 1,930 | 1,024 |
| Commit median at 20,000/s | 1.14 | 1.40 | 1.29 | 1.23 | 4.75 | 1.16 |
| Commit p99 at 20,000/s | 2.09 | 3.14 | 2.65 | 5.53 | 11.8 | 2.71 |
| Steal at 20,000/s | 0.008 | 0.015 | 0.014 | 0.010 | 2.58 | 0.006 |
| Move: stall | 12.5 | 25.8 | 7,886 | 2,770 | 20.9 | 21.9 |
| Worst stall | 37.0 | 38.4 | 12,670 | 41,755 | 27.7 | 36.1 |
| Stall without a move | 8.85 | 10.6 | 8,273 | 5,648 | 9.45 | 10.3 |
| Worst without a move | 10.6 | 19.2 | 12,594 | 48,978 | 17.9 | 42.6 |
| Pause | 1.29 | 1.41 | 4.95 | 2.98 | 1.82 | 1.46 |
| Fence to first write | 2.96 | 3.57 | 14.7 | 10.2 | 3.57 | 3.65 |
| Until the switch | 903 | 1,604 | 2,486 | 3,852 | 829 | 1,419 |
| Duration | 1,367 | 1,604 | 3,918 | 3,852 | 1,397 | 1,419 |
| Worst duration | 1,452 | 1,836 | 7,458 | 9,733 | 1,734 | 1,539 |
| MB before the switch | 349 | 722 | 367 | 715 | 348 | 716 |
| MB in all | 714 | 722 | 799 | 715 | 712 | 716 |
| Copy, MB/s | 538 | 441 | 202 | 305 | 503 | 510 |
| Disk, MB/s | 1,330 | 1,959 | 1,831 | 770 | 1,268 | 1,873 |
| Neighbours' p99 | 6.84 | 6.40 | 24.0 | 106 | 5.98 | 6.75 |
| The same without a move | 3.70 | 3.42 | 14.8 | 35.6 | 5.36 | 4.70 |
| Steal during the moves | 0.032 | 0.025 | 3.89 | 5.09 | 0.275 | 0.069 |
| Failovers after a kill | 69.6, 75.1 | 61.4, 63.4 | 54.2, 55.1 | 160, 370 | 57.0, 76.7 | 64.2, 75.3 |
| Client errors in moves and failovers | 0 | 0 | 0 | 0 | 0 | 0 |

| Run | Each move's stall, old | New |
|---|---|---|
| 1 | 35.1, 16.0, 37.0, 12.0, 10.9, 11.5, 12.5, 12.5 | 25.7, 30.0, 19.9, 38.4, 12.2, 26.1, 17.5, 25.8 |
| 2 | 3,262; 8,814; 6,484; 9,735; 10,406; 12,670; 6,958; 2,687 | 23.8; 18.7; 24.8; 39.3; 5,501; 17,683; 29,127; 41,755 |
| 3 | 26.7, 20.6, 27.7, 13.2, 14.5, 18.0, 21.1, 26.5 | 21.5, 36.1, 17.9, 24.0, 14.1, 22.4, 18.8, 23.0 |

| New divided by old | First pair | Medians of three runs |
|---|---|---|
| Autocommit writes/s | 0.84 | 1.89 |
| Transactions/s | 0.87 | 2.43 |
| Page loads/s | 0.90 | 1.46 |
| A move's stall | 2.1 | 1.23 |
| A move's duration | 1.17 | 1.15 |
| A run's worst failover | 0.84 | 1.00 |

- **Only the first pair is undisturbed, and it shows 10% to 16% less throughput.** The ratios of the medians are no gain:
  old's other two runs had a steal of 2.6 to 5.0 in those loads, and new's had almost none.
- New's medians differ from those of `fbad806`, on another machine, by −7% for autocommit writes, −1% for transactions
  and +2% for page loads.
- **Both commits stalled for seconds under heavy steal**, with and without a move: new for up to 49 s, old for up to 13 s.
  New's stalls grew with each of its last four moves, which fits a backlog, but that was not traced. New also had
  more steal, so a regression under steal is neither shown nor ruled out.
- The median stall of 24 moves is 24 ms against old's 27; 17 moves exceeded 20 ms against 15. Without the second pair,
  the median of 16 moves rose from 17 to 23 ms.
- **New's second run missed the failover target of 100 ms** twice, right after its disturbed moves. The failover benchmark
  does not report steal. That run's commit p99 also missed 5 ms, with almost no steal.

## `fbad806`

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Autocommit writes/s | 96,604 | 92,169 | 92,391 | 80,973 | 87,082 | 95,657 |
| Transactions/s | 35,003 | 29,619 | 30,495 | 27,504 | 34,546 | 30,614 |
| Page loads/s | 8,621 | 8,065 | 7,970 | 7,953 | 8,261 | 8,543 |
| Server CPU µs for a write | 88.5 | 96.0 | 94.2 | 107 | 98.3 | 91.3 |
| For a transaction | 269 | 319 | 312 | 344 | 269 | 306 |
| For a page load | 984 | 1,070 | 1,081 | 1,092 | 1,038 | 995 |
| Commit median at 20,000/s | 1.11 | 1.26 | 1.28 | 1.24 | 1.33 | 1.24 |
| Commit p99 at 20,000/s | 2.04 | 2.69 | 2.81 | 2.69 | 7.29 | 4.46 |
| Highest steal of a load | 0.012 | 0.028 | 0.066 | 0.028 | 0.045 | 0.012 |
| Move: stall | 15.8 | 24.7 | 18.0 | 44.8 | 12.5 | 24.4 |
| Worst stall | 19.9 | 29.0 | 21.7 | 120 | 34.4 | 53.8 |
| Stall without a move | 7.11 | 13.1 | 7.40 | 18.1 | 7.10 | 12.5 |
| Worst without a move | 18.5 | 24.7 | 17.6 | 31.8 | 18.0 | 15.3 |
| Pause | 1.24 | 1.75 | 1.51 | 1.63 | 1.12 | 1.71 |
| Fence to first write | 3.05 | 3.76 | 3.23 | 3.43 | 2.96 | 3.51 |
| Until the switch | 900 | 1,519 | 855 | 1,857 | 826 | 1,771 |
| Duration | 1,417 | 1,519 | 1,436 | 1,857 | 1,296 | 1,771 |
| Worst duration | 1,789 | 1,678 | 1,579 | 2,441 | 1,456 | 2,291 |
| MB before the switch | 350 | 721 | 350 | 727 | 348 | 725 |
| MB in all | 716 | 721 | 716 | 727 | 712 | 725 |
| Copy, MB/s | 508 | 486 | 507 | 388 | 556 | 423 |
| Disk, MB/s | 1,681 | 1,535 | 1,795 | 1,717 | 1,739 | 1,553 |
| Neighbours' p99 | 7.03 | 6.48 | 5.28 | 8.37 | 5.70 | 5.92 |
| The same without a move | 2.97 | 4.99 | 3.42 | 3.68 | 3.90 | 3.22 |
| Steal during the moves | 0.039 | 0.084 | 0.047 | 0.250 | 0.019 | 0.041 |
| Failovers after a kill | 58.9, 68.7 | 62.9, 84.7 | 57.0, 68.4 | 54.8, 81.3 | 58.2, 62.0 | 62.7, 68.6 |
| Their client errors | 0 | 0 | 0 | 0 | 0 | 0 |

| Run | Each move's stall, old | New |
|---|---|---|
| 1 | 19.9, 19.8, 16.2, 19.5, 14.1, 12.8, 14.5, 15.4 | 27.2, 27.7, 15.4, 29.0, 19.7, 24.0, 17.9, 25.5 |
| 2 | 19.8, 17.9, 21.7, 14.5, 13.1, 18.0, 9.8, 18.5 | 52.7, 120, 23.3, 40.6, 49.0, 25.8, 32.7, 66.7 |
| 3 | 34.4, 23.8, 13.7, 11.2, 8.6, 9.9, 11.1, 14.5 | 26.1, 26.0, 13.9, 32.5, 10.7, 22.7, 17.1, 53.8 |

- Steal was under 0.09, except for 0.25 during the moves of new's second run, which had the longest stalls.
- **Transactions fell by 14%** in the median and were lower in each pair, though the ranges just overlap. The server's
  CPU time for each rose by 19%. Autocommit writes, page loads and the commit p99 show no change.
- **A move's stall is longer**: the median of 24 moves rose from 15 to 26 ms, and the median of the runs' medians from
  16 to 25 ms. 18 moves exceeded 20 ms instead of 3. The stall without a move rose from 7.1 to 13 ms.
  The cause was not traced.
- **The switch comes 0.92 s later, and a move takes 25% longer.** The ranges do not overlap.
- A run's worst failover rose from 68 to 81 ms in the median; the ranges just overlap.
- The stalls of over a second on `cc65632` did not recur. These runs do not show how new behaves under high steal.

## `cc65632` on a busy host

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Autocommit writes/s | 77,116 | 85,662 | 65,720 | 85,833 | 73,380 | 75,686 |
| Their steal | 0.715 | 0.131 | 2.71 | 0.010 | 1.93 | 0.399 |
| Transactions/s | 25,235 | 26,191 | 23,849 | 30,856 | 25,223 | 22,575 |
| Their steal | 0.665 | 0.016 | 2.78 | 0.005 | 2.41 | 0.528 |
| Page loads/s | 7,040 | 6,477 | 4,760 | 8,181 | 6,006 | 6,497 |
| Their steal | 1.40 | 1.96 | 4.84 | 0.027 | 3.11 | 2.08 |
| Server CPU µs for a write | 111 | 98.0 | 126 | 96.5 | 114 | 114 |
| For a transaction | 375 | 358 | 388 | 301 | 376 | 428 |
| For a page load | 1,168 | 1,240 | 1,477 | 1,045 | 1,284 | 1,231 |
| Commit median at 20,000/s | 1.42 | 3.01 | 1.25 | 1.25 | 2.27 | 1.78 |
| Commit p99 at 20,000/s | 2.72 | 10.5 | 4.54 | 2.74 | 6.75 | 7.49 |
| Steal at 20,000/s | 0.243 | 2.40 | 0.012 | 0.034 | 1.67 | 0.541 |
| Move: stall | 42.7 | 227 | 19.8 | 178 | 21.4 | 20.7 |
| Worst stall | 67.2 | 1,355 | 37.2 | 4,265 | 109 | 35.9 |
| Stall without a move | 16.8 | 234 | 9.19 | 851 | 9.30 | 13.4 |
| Worst without a move | 25.2 | 1,109 | 15.4 | 4,396 | 62.5 | 22.6 |
| Pause | 1.69 | 2.54 | 1.85 | 1.75 | 1.43 | 1.72 |
| Fence to first write | 4.55 | 6.53 | 4.02 | 4.26 | 3.41 | 4.12 |
| Until the switch | 1,184 | 1,752 | 885 | 1,897 | 814 | 1,399 |
| Duration | 1,759 | 1,752 | 1,369 | 1,897 | 1,296 | 1,399 |
| Worst duration | 2,095 | 2,156 | 1,977 | 4,589 | 2,766 | 1,642 |
| MB before the switch | 351 | 727 | 350 | 735 | 349 | 718 |
| MB in all | 722 | 727 | 716 | 735 | 714 | 718 |
| Copy, MB/s | 412 | 390 | 525 | 399 | 544 | 513 |
| Disk, MB/s | 1,622 | 1,538 | 1,359 | 1,412 | 1,153 | 1,863 |
| Neighbours' p99 | 8.57 | 12.1 | 7.22 | 14.9 | 8.83 | 5.84 |
| The same without a move | 6.88 | 10.4 | 5.40 | 11.0 | 8.43 | 4.85 |
| Steal during the moves | 1.29 | 2.96 | 0.478 | 3.25 | 0.788 | 0.113 |
| Failovers after a kill | 73.0, 157 | 64.5, 70.1 | 65.2, 78.4 | 54.6, 63.8 | 54.4, 87.7 | 108, 127 |
| Their client errors | 0 | 0 | 0 | 0 | 0 | 0 |

| Run | Each move's stall, old | New |
|---|---|---|
| 1 | 22.7, 41.6, 29.6, 58.0, 67.2, 43.8, 45.1, 13.2 | 295, 1,094, 639, 1,355, 30.2, 60.2, 160, 86.1 |
| 2 | 25.0, 25.5, 16.4, 20.1, 19.5, 17.6, 14.5, 37.2 | 932, 2,319, 20.2, 26.9, 13.0, 19.7, 330, 4,265 |
| 3 | 26.9, 21.2, 23.0, 21.7, 10.2, 13.2, 9.9, 109 | 35.9, 25.1, 18.1, 16.0, 21.8, 21.8, 12.9, 19.6 |

- **The throughput does not show a gain.** The medians rose by 17% for autocommit writes, 4% for transactions and 8% for
  page loads, but old had more steal in eight of those nine pairs. New's second run, almost without steal in these
  loads, is within 4% of the medians of `8f1da34` below.
- **Two runs of new stalled for over a second**, with and without a move, while the neighbours' p99 stayed under 15 ms.
  Both had a steal of about 3. A stall counts from the scheduled start, so a backlog of the moving account's
  transactions would explain it, but that was not traced. Old's moves had a steal of at most 1.3, so a regression is
  not ruled out. New's third run, with a steal of 0.11, is close to `8f1da34`.
- The median stall of 24 moves rose from 23 to 33 ms, and the median of the runs' medians from 21 to 178 ms.
  18 moves exceeded 20 ms instead of 16, and four exceeded 1 s instead of none.
- The switch comes 0.87 s later. The ranges of the duration, the commit p99 and the failovers overlap.

## `8f1da34` on an idle host

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Autocommit writes/s | 93,373 | 84,385 | 101,123 | 84,061 | 103,017 | 79,565 |
| Transactions/s | 36,773 | 28,250 | 39,935 | 32,906 | 38,859 | 29,729 |
| Page loads/s | 8,660 | 8,049 | 8,753 | 8,989 | 8,408 | 8,107 |
| Server CPU µs for a write | 95.2 | 104 | 87.6 | 99.4 | 86.8 | 105 |
| For a transaction | 256 | 335 | 238 | 279 | 247 | 312 |
| For a page load | 980 | 1,064 | 973 | 936 | 1,026 | 1,068 |
| Commit median at 20,000/s | 1.17 | 1.29 | 1.20 | 1.16 | 1.16 | 1.29 |
| Commit p99 at 20,000/s | 2.39 | 2.81 | 2.91 | 2.83 | 2.77 | 2.95 |
| Highest steal of a load | 0.011 | 0.032 | 0.011 | 0.018 | 0.020 | 0.052 |
| Move: stall | 18.9 | 20.7 | 14.8 | 22.0 | 14.5 | 23.0 |
| Worst stall | 28.9 | 24.5 | 27.0 | 30.1 | 21.5 | 25.8 |
| Stall without a move | 8.86 | 10.0 | 8.71 | 10.9 | 8.05 | 9.03 |
| Worst without a move | 9.73 | 11.7 | 23.6 | 18.2 | 10.7 | 14.0 |
| Pause | 1.45 | 1.35 | 1.37 | 1.20 | 1.73 | 1.49 |
| Fence to first write | 3.36 | 3.43 | 4.04 | 3.10 | 3.96 | 3.44 |
| Until the switch | 931 | 1,554 | 779 | 1,258 | 810 | 1,192 |
| Duration | 1,364 | 1,554 | 1,239 | 1,258 | 1,278 | 1,192 |
| Worst duration | 1,540 | 1,613 | 1,345 | 1,487 | 1,395 | 1,403 |
| MB before the switch | 350 | 720 | 348 | 715 | 348 | 711 |
| MB in all | 714 | 720 | 709 | 715 | 712 | 711 |
| Copy, MB/s | 524 | 463 | 589 | 565 | 539 | 579 |
| Disk, MB/s | 1,573 | 1,553 | 1,743 | 1,946 | 1,933 | 1,802 |
| Neighbours' p99 | 5.92 | 5.50 | 5.35 | 6.35 | 5.58 | 7.22 |
| The same without a move | 3.25 | 3.00 | 3.29 | 3.11 | 3.04 | 4.44 |
| Steal during the moves | 0.026 | 0.022 | 0.025 | 0.016 | 0.035 | 0.018 |
| Failovers after a kill | 49.0, 67.1 | 65.2, 79.7 | 61.9, 75.8 | 61.5, 67.7 | 61.4, 70.2 | 66.6, 67.0 |
| Their client errors | 0 | 0 | 0 | 0 | 0 | 0 |

| Run | Each move's stall, old | New |
|---|---|---|
| 1 | 28.9, 18.6, 21.8, 19.2, 17.5, 19.5, 18.5, 17.3 | 23.9, 22.8, 16.0, 20.9, 18.8, 24.5, 13.9, 20.6 |
| 2 | 27.0, 22.5, 13.8, 11.3, 18.8, 15.7, 12.2, 10.1 | 30.1, 22.1, 20.7, 29.1, 16.6, 21.9, 22.7, 16.3 |
| 3 | 21.5, 20.6, 16.0, 11.2, 18.4, 9.4, 12.9, 9.6 | 24.6, 16.3, 24.7, 13.5, 25.8, 24.0, 20.7, 22.1 |

- **Write throughput is lower**: the medians fell by 17% for autocommit writes and 23% for transactions, and the
  ranges do not overlap. The server's CPU time for each rose by 19% and 26%. The cause was not traced.
- Page loads fell by 6%, but their ranges overlap. The commit p99 shows no change.
- **A move's stall is longer**: the median of 24 moves rose from 18 to 22 ms, and the median of the runs' medians from
  15 to 22 ms. 17 moves exceeded 20 ms instead of 6. The worst is about the same, 30 ms against 29.
  The stall without a move rose too, from 8.7 to 10 ms.
- **The switch comes about 0.45 s later**, because the history is now copied before it. The duration shows no change.
- Failover after a kill shows no change.

Not measured: the cost of each single fix, and one copy, where each group of commits now needs a second `fdatasync`.

## `a97c2b0`

`a97c2b0`, which has only some of the fixes, was compared in the same way on another machine of the same type,
with steal up to 0.1. `f901cce` had less throughput there than beside `8f1da34`, so those two measurements do not
show a gain since `a97c2b0`.

| Runs 1, 2 and 3 | `f901cce` | `a97c2b0` |
|---|---|---|
| Autocommit writes/s | 103,916; 84,192; 90,553 | 70,139; 90,103; 69,837 |
| Transactions/s | 42,311; 32,377; 25,908 | 24,340; 28,576; 25,828 |
| Page loads/s | 9,206; 7,571; 8,490 | 7,878; 8,539; 7,528 |
| Commit p99 at 20,000/s | 1.90; 3.49; 2.93 | 2.56; 3.25; 3.28 |
| Move: stall | 17.9; 15.9; 13.7 | 40.7; 26.9; 24.2 |
| Worst stall | 26.8; 28.2; 24.6 | 49.2; 61.0; 48.9 |
| Stall without a move | 8.31; 11.7; 9.16 | 22.1; 15.8; 13.0 |
| Until the switch | 1,008; 936; 964 | 1,441; 1,429; 1,687 |
| Duration | 1,493; 1,479; 1,571 | 1,441; 1,429; 1,687 |
| Worst failover after a kill | 70.5; 97.9; 77.4 | 71.8; 72.4; 73.2 |

The median stall of 24 moves rose from 16 to 31 ms there. That was not traced either.

## The fixes of release 0.4.1: `6838890a` against `6ef244d5`

**No cost can be told from the noise.** Over all runs, the two ranges of every figure overlap, and no median
throughput fell by more than 6%. One commit's throughput varies by up to 37% of its median between runs, and
mostly by 10% to 20%, so a cost of 5% to 10% is not ruled out.

Here *old* is `6ef244d5` and *new* is `6838890a`. They ran alternately, old first, without a warm-up run, on an otherwise idle
AMD EPYC virtual machine with 32 CPUs and 128 GiB. Series A has three runs of each. Series B, on a fresh machine, has five
more of the five loads that differed most consistently in A. Both servers
were driven by new's scripts, with two copies on one disk and 8 CPUs for each server. Each run was:

```sh
export TENANTDB_BUILD=/path/to/checkout/build
bench/run standard --loads autocommit one-write --repeats 1 --copies 2 --seconds 10 --systems tenantdb
PYTHONPATH=tests /usr/bin/python3 bench/statement_rates.py --seconds 10
# Series B adds to the last command: --loads point_reads bulk_mb parallel_wide_mb
```

| Load | Fixes that could slow it |
|---|---|
| Autocommit writes of 1,024 clients, and of one | The replication window (`61d44ecb`) and the bound on record queues (`f34c071a`) |
| Inserts of 8,000 rows of 100 bytes; of 100 rows of 10 kB, by 8 clients in 8 accounts; of one row of 8 MB | The same |
| Point reads of 128 clients; scans of 100,000 rows with arithmetic or with string functions | Checks of the stack and of memory limits (`a7ff14ff`) |
| A procedure's loop with arithmetic, or with a point read and a function call; inserts of 1,000 rows with a `BEFORE` and an `AFTER` trigger | Locks, triggers and the cache of stored programs (`5b4d5456`, `da31fac4`) |

| Median (range) of all runs | Old | New | New divided by old | In A | In B |
|---|---|---|---|---|---|
| Autocommit writes/s | 95,750 (84,888–101,092) | 91,096 (88,021–103,967) | 0.95 | 0.92 | 1.02 |
| Their p99, ms | 27.1 (25.0–29.3) | 27.9 (24.6–34.6) | 1.03 | 1.02 | 1.00 |
| Server CPU µs for a write | 82.2 (77.8–92.2) | 86.5 (75.3–89.7) | 1.05 | 1.09 | 0.98 |
| One client's commit, median µs | 750 (690–787) | 770 (681–851) | 1.03 | 1.08 | 0.91 |
| Its p99, ms | 1.28 (1.14–1.59) | 1.33 (1.09–1.50) | 1.04 | 1.05 | 1.00 |
| Point reads, 1,000/s | 267 (242–281) | 256 (219–270) | 0.96 | 0.92 | 0.99 |
| Bulk inserts, MB/s | 18.0 (15.6–18.6) | 17.5 (16.2–18.9) | 0.97 | 0.93 | 1.02 |
| Wide rows of 8 clients, MB/s | 157 (149–180) | 161 (133–192) | 1.02 | 1.13 | 0.91 |
| Rows of 8 MB, MB/s | 53.4 (51.1–53.7) | 54.1 (52.7–54.3) | 1.01 | 1.01 |  |
| Numeric scan, 1,000 rows/s | 2,598 (2,465–2,610) | 2,451 (2,245–2,597) | 0.94 | 0.94 |  |
| String scan, 1,000 rows/s | 198 (192–198) | 189 (189–198) | 0.95 | 0.95 |  |
| Arithmetic loop, 1,000 iterations/s | 4,674 (4,235–4,783) | 4,568 (4,396–4,607) | 0.98 | 0.98 |  |
| Query loop, 1,000 iterations/s | 242 (208–259) | 230 (229–245) | 0.95 | 0.95 |  |
| Inserts with triggers, 1,000 rows/s | 75.5 (70.8–77.9) | 81.1 (72.3–86.8) | 1.07 | 1.07 |  |

| Every run, in order | A, old | A, new | B, old | B, new |
|---|---|---|---|---|
| Autocommit writes/s | 99,533; 96,129; 89,393 | 91,484; 88,021; 88,166 | 99,264; 84,888; 101,092; 95,370; 94,515 | 103,967; 90,709; 97,584; 103,777; 90,039 |
| Their p99, ms | 29.3; 25.0; 28.3 | 31.1; 28.9; 27.0 | 25.5; 27.7; 25.0; 26.6; 28.2 | 24.6; 34.6; 26.6; 26.5; 32.4 |
| Server CPU µs for a write | 79.3; 81.9; 88.0 | 86.4; 89.7; 89.2 | 79.4; 92.2; 77.8; 82.5; 83.2 | 75.3; 86.6; 80.8; 76.0; 87.7 |
| One client's commit, median µs | 711; 733; 785 | 851; 789; 795 | 766; 787; 690; 769; 722 | 681; 754; 683; 694; 785 |
| Its p99, ms | 1.59; 1.22; 1.28 | 1.35; 1.49; 1.31 | 1.56; 1.28; 1.14; 1.28; 1.24 | 1.09; 1.45; 1.24; 1.28; 1.50 |
| Point reads, 1,000/s | 271; 264; 271 | 249; 240; 256 | 275; 242; 257; 281; 263 | 260; 256; 266; 270; 219 |
| Bulk inserts, MB/s | 18.1; 17.8; 18.1 | 16.2; 16.9; 16.8 | 18.6; 15.6; 17.8; 18.2; 17.7 | 17.0; 18.2; 18.3; 18.9; 18.0 |
| Wide rows of 8 clients, MB/s | 163; 149; 152 | 171†; 166; 177 | 163; 180†; 174†; 152†; 149 | 149; 133; 156; 139; 192 |
| Rows of 8 MB, MB/s | 51.1; 53.4; 53.7 | 52.7; 54.1; 54.3 |  |  |
| Numeric scan, 1,000 rows/s | 2,598; 2,610; 2,465 | 2,597; 2,451; 2,245 |  |  |
| String scan, 1,000 rows/s | 198; 192; 198 | 198; 189; 189 |  |  |
| Arithmetic loop, 1,000 iterations/s | 4,235; 4,674; 4,783 | 4,396; 4,568; 4,607 |  |  |
| Query loop, 1,000 iterations/s | 208; 259; 242 | 229; 230; 245 |  |  |
| Inserts with triggers, 1,000 rows/s | 70.8; 77.9; 75.5 | 81.1; 72.3; 86.8 |  |  |

† `status` listed all 8 accounts as degraded when the load ended, so the run is not a rate with two copies.

- **Series A alone suggested costs that B did not repeat.** In A, new had 7% to 8% fewer autocommit writes, point reads and
  bulk inserts, and one client's commit took 8% longer. In B, the point reads were 1% lower and the other three favoured new.
- The 8 MB rows, scans, loops and triggers have only three runs each. Their differences of −6% to +7% are within the noise.
- **Eight clients with wide rows still cost new its standbys in one run of eight**, and old in three of eight. In those three,
  the account that was inspected had no standby and committed alone. For new only the count was recorded, and the cause was
  not traced; [a lagging checkpoint](bugs/lagging_checkpoint_removes_standby.md) is a candidate. The status was read only
  at the end of a load, so a standby that had already returned was not counted. New was 13% faster in A and 9% slower in B, both within the noise.
- Steal was at most 0.03 CPUs, except for 0.36 in new's last run of point reads, which is its slowest.

Not measured: each single fix, commits after `6838890a`, a slow or distant link (on which the window matters most), witnesses,
memory pressure, and concurrent calls of stored programs.

## The fixes for overload

These are [backpressure](replica-backpressure.md), [the background share and small packets](replication-window.md#background-feeds-and-short-queues), and
[the longer timeout for idle accounts](slow-standbys.md#short-slowdowns-and-pauses). *Old* is the same tree with those four commits reverted. **All runs shared the machine, at a load average
of 90 to 145 on 32 CPUs, so they rule out only a large cost in throughput.** The throughput runs alternated, and each pair of failovers ran at the same time.

```sh
bench/run autocommit --repeats 1 --seconds 4 --copies 2 --systems tenantdb --cpus 2 --scale 0.1
PYTHONPATH=tests /usr/bin/python3 bench/statement_rates.py --loads parallel_wide_mb --seconds 4
bench/run dense-pause --repeats 1 --cpus 2 --scale 0.1 --idle-accounts 4000
```

| Every run | Old | New |
|---|---|---|
| Autocommit writes/s | 10,821; 15,887; 24,357 | 24,734; 28,236; 27,588 |
| CPU µs for a write, on both servers | 107; 93; 83 | 81; 77; 83 |
| Wide rows of 8 clients, MB/s | 102; 124; 123 | 115; 104; 126 |
| Paused server: slowest busy client, ms | 609; 447 | 468; 480 |
| Slowest first visit to an idle account, ms | 598; 490 | 1,054; 1,201 |

- No change touches the path of a small commit on a link with room, so the higher rates of new are noise. In the first pair of failovers, new also had later commits.
- The slowest first visit to an idle account took about twice as long, which missed T14's 500 ms. The next section traces that.

### The first visit to an idle account

The guess was that a gateway asks the standby only after its own timeouts. **That was wrong**: a new route asks it at once, and it took over 8 to 15 ms after the visit began.
The same benchmark, with each visit timed and with further pauses in one run, showed two other causes:

1. [The new owner refused the gateway's first handover report](bugs/handover_report_refused_before_service.md), which cost 100 ms. Every first visit in the 3 s now causes a takeover, and so met that race.
2. The visits of over 500 ms began *after the paused server had resumed*. It now keeps its idle accounts, and [its loops spun on a lock](bugs/real_time_loop_spins_on_a_fair_threads_lock.md) for up to 0.94 s.
   The two runs of over 1 s above kept no log, so that they had this cause is an inference.

| One run each, at a load average of about 70 | Pauses | Visits of 100 to 200 ms | Slowest first visit, ms | Slowest busy client in the first pause, ms |
|---|---|---|---|---|
| Before | 1; 1; 11; 10 | 13; 31; 105; 65 | 328; 497; 741; 444 | 472; 508; 488; 465 |
| The report waits | 10; 10 | 11; 18 | 360; 409 | 339; 395 |
| The governor also checks the loops | 10 | 10 | 370 | 347 |

These runs shared the machine, and did not alternate. The spin is too rare for them to show the second fix's gain: the last run had one, which ended after 43 ms of CPU time, and the one beside it had one of 90 ms.

## The fixes from `6337062d` to `149d75ea`

**An account with one copy lost 13% of its autocommit writes, and one client's commit takes 0.25 ms longer.** The ranges of every other figure overlap.
With three runs of 4 s, a cost of 10% is not ruled out for those.

Here *old* is `6337062d` and *new* is `149d75ea`. They ran alternately, old first, without a warm-up run, on an otherwise idle AMD EPYC virtual machine
with 32 CPUs, 128 GiB and one disk. `bench/` is the same in both. Each run was:

```sh
loads="standard --repeats 1 --seconds 4 --systems tenantdb --loads autocommit transactions"
bench/run $loads pages --copies 2
bench/run $loads pages --copies 2 --gateway
bench/run $loads --copies 1
bench/run $loads one-write --copies 2  # With the change below
bench/run move --repeats 1 --moves 6
```

For the fourth command, the harness's `Cluster.create_account` also ran `account placement NAME --copies 1`. The second server then used under 1 µs of CPU time for each operation of the saturated loads.
Parentheses give the steal in CPUs where it was 0.1 or more. All rows of a run's moves have the same steal.

| Runs 1; 2; 3 | Old | New | New divided by old, medians |
|---|---|---|---|
| Two copies: autocommit writes, 1,000/s | 64.5 (2.3); 110.4; 96.3 | 64.4 (1.5); 91.6; 98.9 | 0.95 |
| Transactions, 1,000/s | 22.0 (1.0); 25.7; 24.0 | 15.8 (2.6); 23.0; 27.1 | 0.96 |
| Pages/s | 8,433; 9,382; 8,332 | 8,792; 7,718; 8,895 | 1.04 |
| The same through a gateway: autocommit writes, 1,000/s | 78.4; 72.2; 88.1 | 71.3; 66.1 (0.2); 76.8 | 0.91 |
| Transactions, 1,000/s | 32.8 (0.1); 33.4 (1.3); 32.9 (0.1) | 29.6; 34.2 (0.2); 32.4 (0.3) | 0.99 |
| Pages/s | 7,871; 3,619 (7.6); 8,256 | 7,866 (0.1); 7,657 (0.4); 7,608 (0.5) | 0.97 |
| `replication.copies = 1`: autocommit writes, 1,000/s | 119.9; 139.1; 110.5 | 77.9 (1.2); 110.6; 122.3 | 0.92 |
| Transactions, 1,000/s | 34.3; 37.2; 31.0 | 34.5; 31.1; 32.8 | 0.96 |
| Accounts with `--copies 1`: autocommit writes, 1,000/s | 124.9; 128.7; 130.1 | 111.7; 116.8; 111.1 | **0.87** |
| Transactions, 1,000/s | 35.5; 26.5 (0.1); 33.6 | 31.7; 29.9; 27.8 | 0.89 |
| One client's commit, median µs | 433; 634; 457 | 652; 711; 716 | **1.55** |
| The standard move: median stall, ms | 1,403 (3.3); 11.2; 9.7 | 10.1; 39.9; 11.8 (0.2) | 1.05 |
| Worst stall, ms | 5,712; 13.8; 15.5 | 16.2; 92.8; 27.6 | 1.78 |
| Median stall without a move, ms | 1,189; 9.4; 8.2 | 8.1; 9.9; 12.1 | 1.06 |
| Median duration, ms | 1,860; 883; 975 | 1,067; 1,155; 1,081 | 1.11 |

- The likely cause of the two bold figures is `af78d770`, which adds [a second sync for each commit on one disk](bugs/single_copy_account_lacks_protections.md).
  That is read from the diff; the commit was not measured alone. With `replication.copies = 1`, old had that sync already.
- **Moves may be slower.** The ranges overlap only through old's first run, which had heavy steal. Against old's other two, each run of new had a median duration
  that was 9% to 31% longer, and a longer worst stall. New's second run had a median stall of 40 ms almost without steal. Neither was traced.
- Autocommit writes through a gateway were 8% to 13% lower in all three pairs. The median CPU time for a write did not rise: 80 against 79 µs on the server, and 36 µs on the gateway in both.

Not measured: each single fix, commits after `149d75ea`, failovers, and an owner that commits alone after losing its standby, which also takes the second sync.

## All changes since 0.4.0: `b1cb0657` against `c7f2cd31`

**Autocommit writes are 6% lower, and the median commit takes 9% longer; their ranges do not overlap.** Through a gateway, the median rate of those writes is 22% lower.
A move takes 13% longer and its stall is 30% shorter, but those ranges overlap, as do those of all other rates and times.

*Old* is `c7f2cd31` and *new* is `b1cb0657`. They ran alternately, old first, without a warm-up run, on an otherwise idle AMD EPYC virtual machine with 32 CPUs, 128 GiB and one disk.
Each used its own `bench/`, whose workloads are the same. The gateway had its own CPUs. Parentheses give the steal in CPUs where it was 0.1 or more. Each run was:

```sh
loads="standard --repeats 1 --seconds 4 --systems tenantdb --copies 2 --loads autocommit transactions pages"
bench/run $loads latency
bench/run $loads --gateway
bench/run move --repeats 1 --moves 8
```

| Runs 1; 2; 3 | Old | New | New divided by old, medians |
|---|---|---|---|
| Autocommit writes, 1,000/s | 107.4; 103.2; 114.1 | 96.6; 102.3; 101.2 | **0.94** |
| The owner's CPU µs for each | 74; 77; 68 | 80; 73; 78 | 1.06 |
| Transactions, 1,000/s | 24.7; 18.3; 29.8 | 25.6; 28.4; 23.3 | 1.03 |
| The owner's CPU µs for each | 323; 409; 268 | 312; 281; 341 | 0.97 |
| Pages/s | 9,166; 8,247; 10,540 | 7,852; 9,691; 8,519 | 0.93 |
| Commit at 20,000/s: median, ms | 1.00; 1.07; 1.05 | 1.14; 1.54; 1.08 | **1.09** |
| Its p99, ms | 1.85; 3.48; 2.25 | 1.92; 185; 1.75 | 0.85 |
| Through a gateway: autocommit writes, 1,000/s | 99.4; 92.8; 106.2 | 100.8; 69.8; 78.0 | 0.78 |
| Their p99, ms | 19; 21; 19 | 19; 44; 25 | 1.30 |
| Transactions, 1,000/s | 34.2; 31.7; 36.7 | 31.6 (0.1); 20.5; 34.0 | 0.92 |
| Their p99, ms | 58; 67; 61 | 65; 276; 63 | 1.07 |
| Pages/s | 8,067; 7,769; 8,511 | 7,623 (0.5); 7,579; 7,901 | 0.94 |
| The standard move: median duration, ms | 981; 876; 951 | 1,083; 840; 1,072 | 1.13 |
| Median stall, ms | 19.5; 15.2; 12.5 | 15.3; 9.3; 10.7 | 0.70 |
| The same without a move | 13.6; 10.2; 9.8 | 10.8; 7.8; 8.2 | 0.80 |
| Worst stall, ms | 38; 41; 33 | 173; 24; 20 | 0.63 |
| The same without a move | 29; 14; 16 | 110; 10; 17 | 1.04 |
| Pause, ms | 1.38; 1.11; 1.13 | 1.30; 1.37; 1.32 | 1.17 |
| Neighbours' p99, ms | 4.3; 4.4; 4.1 | 8.6; 3.9; 3.6 | 0.90 |
| The same without a move | 3.8; 3.2; 2.7 | 3.4; 2.4; 4.0 | 1.04 |
| Copy, MB/s | 376; 415; 392 | 335; 434; 337 | 0.86 |
| The disk's rate, MB/s | 1,918; 1,807; 1,545 | 1,933; 1,925; 1,445 | 1.07 |
| Bytes copied, relative to the tables | 1.13; 1.13; 1.14 | 1.12; 1.12; 1.11 | 0.99 |
| CPU seconds for each GB | 5.1; 5.3; 5.1 | 5.1; 5.2; 5.9 | 1.02 |

- **New had long waits without steal**: a stall of 173 ms in run 1, and in run 2 a p99 of 185 ms at 20,000/s and of 276 ms through the gateway.
  Old's worst was a p99 of 162 ms for direct transactions. Run 2's two came from consecutive, separate clusters, which suggests the host. None was traced, so a regression of the tail is not ruled out.
- Writes through a gateway were lower in [the previous comparison](#the-fixes-from-6337062d-to-149d75ea) too.
- Most of the shorter stall is also there without a move. The ratio of the two is 1.2 to 1.4, against old's 1.3 to 1.5.

## The fixes from `0b3298d3` to `256c85ec`

**No cost can be told from the noise**: the ranges of every figure overlap, and no median throughput fell by more than 4%. With three short runs, a cost of 10% is not ruled out.

*Old* is `0b3298d3` and *new* is `256c85ec`. The method is the previous section's, on a new machine, with `--seconds 3` and `--moves 4`. `bench/` is the same in both. Steal was at most 0.06 CPUs.

| Runs 1; 2; 3 | Old | New | New divided by old, medians |
|---|---|---|---|
| Autocommit writes, 1,000/s | 95.7; 106.2; 108.2 | 107.1; 110.2; 93.1 | 1.01 |
| Transactions, 1,000/s | 23.0; 26.7; 26.1 | 27.4; 27.4; 26.1 | 1.05 |
| Pages/s | 8,332; 8,448; 8,747 | 9,284; 9,058; 8,412 | 1.07 |
| Commit at 20,000/s: median, ms | 1.02; 1.11; 1.00 | 1.03; 1.06; 1.08 | 1.04 |
| Its p99, ms | 1.60; 3.08; 1.56 | 1.60; 3.71; 32.5 | 2.3 |
| Through a gateway: autocommit writes, 1,000/s | 62.7; 114.0; 86.6 | 87.3; 94.3; 91.8 | 1.06 |
| Transactions, 1,000/s | 24.7; 36.6; 37.1 | 36.1; 34.2; 35.2 | 0.96 |
| Pages/s | 8,093; 8,301; 8,358 | 7,952; 8,048; 8,422 | 0.97 |
| The standard move: median duration, ms | 1,048; 860; 846 | 863; 1,062; 954 | 1.11 |
| Median stall, ms | 9.5; 13.7; 9.5 | 11.6; 15.7; 9.6 | 1.22 |
| The same without a move | 9.2; 7.7; 9.0 | 7.7; 9.4; 7.7 | 0.86 |
| Worst stall, ms | 13.0; 23.6; 10.6 | 13.6; 23.7; 11.7 | 1.05 |
| Pause, ms | 1.46; 1.25; 1.42 | 1.27; 1.51; 1.66 | 1.06 |
| CPU seconds for each GB | 7.9; 4.1; 4.1 | 6.3; 5.6; 6.9 | 1.5 |

- **A commit p99 over 30 ms without steal has now occurred in two of the six runs of `b1cb0657` and `256c85ec`**, and in none of the six of `c7f2cd31` and `0b3298d3`.
  That is too few to show a regression, and it was not traced. In these runs the load at 20,000/s directly follows three saturating loads.
- New's median stall was longer in all three pairs, by 0.2 to 2.1 ms.
- Old's writes through a gateway vary by a factor of 1.8 without steal, so the previous section's 22% may be noise.

Not measured: each single fix, later commits, failovers, imports, restores, TLS handshakes under overload, and one copy.
