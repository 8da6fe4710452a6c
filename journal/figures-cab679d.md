# Every run of `cab679d`

[Performance](../docs/performance.md) defines the terms and machines, and has the commands. *Old* is `24c602a` with
[the fixed benchmark](benchmark-faults.md), and *new* is `cab679d`. Columns are in the order of the runs. Times are in ms.

## Moves

The last column is from a second large machine, as are the commits with two copies, the drain and the failures.

| | Old | New | Old | New | Old | New | New, autocommit | New, 40 databases |
|---|---|---|---|---|---|---|---|---|
| Moves | 8 | 50 | 8 | 50 | 8 | 50 | 10 | 8 |
| Steal | 0.025 | 0.013 | 0.025 | 0.075 | 0.018 | 0.042 | 0.034 | 0.085 |
| Median stall | 14.2 | 14.3 | 12.4 | 17.0 | 13.9 | 17.9 | 9.46 | 16.1 |
| Worst stall | 30.0 | 97.2 | 22.1 | 79.0 | 33.8 | 122 | 24.2 | 45.1 |
| Median without a move | 9.43 | 8.24 | 9.29 | 8.56 | 7.71 | 8.72 | 5.46 | 10.3 |
| Worst without a move | 14.7 | 29.3 | 14.3 | 36.6 | 11.5 | 25.4 | 12.5 | 16.4 |
| Pause | 3.09 | 1.40 | 2.94 | 1.47 | 3.02 | 1.50 | 1.37 | 1.59 |
| Fence to first write | 6.24 | 3.63 | 6.90 | 4.10 | 6.77 | 3.89 | 3.00 | 3.41 |
| The same, worst | 13.7 | 15.9 | 9.54 | 6.84 | 9.50 | 12.5 | 8.97 | 9.63 |
| Until the switch | 1,355 | 894 | 1,155 | 1,091 | 1,137 | 841 | 683 | 867 |
| With the history | 1,355 | 1,620 | 1,155 | 1,940 | 1,137 | 1,709 | 1,187 | 1,599 |
| The first move | 3,849 | 1,690 | 2,684 | 1,329 | 941 | 1,257 | 1,235 | 1,316 |
| MB before the switch | 731 | 406 | 720 | 412 | 714 | 409 | 340 | 358 |
| MB in all | 731 | 980 | 720 | 1,018 | 714 | 995 | 687 | 725 |
| Copy, MB/s | 557 | 618 | 643 | 509 | 649 | 578 | 570 | 460 |
| Disk, MB/s | 1,703 | 1,880 | 1,687 | 1,690 | 1,795 | 1,872 | 1,649 | 1,773 |
| Neighbours' p99 | 6.17 | 5.80 | 4.25 | 7.25 | 6.52 | 6.24 | 6.87 | 7.12 |
| The same without a move | 3.06 | 3.36 | 3.27 | 4.07 | 3.10 | 4.22 | 4.22 | 4.12 |

The pause halved, and the first write comes about 40% sooner. **The stall did not improve.** The account grows during a run, so
only the first eight moves of each run are comparable: their median stall is 13.2 ms (old) against 15.4 ms (new), and
their worst 33.8 against 60.4 ms. A run of 40 moves with 40 active databases was cut off by the series' time limit after 53 s
and gave no figures, so the standard move has fewer than the 200 samples that its target asks for.

### Stalls grow late in a run

Each new run's stalls, in order. Odd moves leave the busy server, and even ones return to it.

1. 21, 17.4, 16.9, 10.9, 12.1, 11, 19.4, 15.4, 14.3, 12.7, 8.46, 8.7, 8.92, 12, 9.47, 13, 20.9, 33.1, 16.1,
   12, 14.2, 11, 11.3, 12.3, 22, 16.9, 11.1, 11, 11.6, 13.9, 13.7, 24.2, 17.5, 19.1, 11.9, 14.4, 16.5, 12,
   89.6, 12.4, 35.4, 14.7, 67.4, 17.2, 58.8, 31.7, 75.4, 13.7, 97.2, 17.2
2. 22.2, 22.4, 60.4, 11.1, 15.3, 14.6, 10.6, 13.6, 17.7, 17.6, 15.4, 15.3, 15.8, 14.9, 13.5, 33.3, 26.3, 12.7,
   10.6, 17.1, 15.7, 9.85, 18.1, 19.5, 13.6, 14.1, 11.1, 21.4, 22.5, 21.8, 23.7, 12.8, 15.1, 19.4, 11.8, 13.6,
   25.5, 37.2, 18.5, 20.1, 40.4, 29.2, 55.9, 14.9, 63.6, 14.7, 79, 15, 75.7, 16.9
3. 49.7, 26.8, 15.5, 14.7, 12.6, 15.6, 17.1, 13.2, 16, 11.9, 12.3, 14.5, 12.6, 13.6, 15.3, 19, 16.1, 20.8,
   21.8, 12.1, 13, 22.5, 10.9, 12.5, 12.8, 10, 15.1, 17.5, 15.1, 34.9, 20.5, 18.2, 22, 16.9, 20, 21.3, 44.4,
   21.2, 42.9, 15.8, 77.7, 22.4, 75.7, 19.1, 80.1, 27, 122, 19.3, 119, 20.9

From about move 39, every move off the busy server stalls 35 ms or more, in all three runs. The returning moves mostly do not.
The first write never came later than 16 ms after the fence, so the time is lost outside the hand-over itself.
[The cause was traced later](stall-causes.md#late-moves-read-ahead). The old commit's runs were too short to show whether it does the same.

## Commits with two copies

| | Old | New | MariaDB | Thread pool | Old | New | Old | New |
|---|---|---|---|---|---|---|---|---|
| Autocommit writes/s | 112,018 | 91,220 | 22,706 | 10,368 | 103,192 | 101,408 | 103,221 | 99,589 |
| Transactions/s | 39,401 | 26,660 | 10,700 | 6,619 | 39,396 | 33,142 | 42,101 | 32,287 |
| Page loads/s | 16,804 | 6,337 | 4,028 | 4,459 | 14,906 | 8,068 | 18,058 | 8,622 |
| Server CPU µs for a write | 70 | 94 | 290 | 383 | 82 | 83 | 78 | 84 |
| For a transaction | 227 | 335 | 693 | 773 | 231 | 282 | 213 | 279 |
| For a page load | 505 | 1,442 | 2,039 | 1,701 | 588 | 1,103 | 486 | 1,036 |
| Median at 20,000/s | 1.18 | 1.59 | 7.22 | 1,679 | | | | |
| p99 at 20,000/s | 3.65 | 3.39 | 16.7 | 3,352 | | | | |
| p99 at 80,000/s | 13.6 | 1,303 | 4,567 | 5,316 | | | | |
| Completed of 80,000/s | 79,986 | 74,987 | 21,422 | 10,092 | | | | |
| Highest steal of a load | | 1.0 | 0.02 | 0.05 | | 0.013 | | 0.007 |

The old benchmark does not report steal for these loads. The only new run at 80,000/s had a steal of 0.67.
A page load now also costs the standby about 400 µs. These runs do not separate the costs of read confirmation,
commit receipts and metering.

## Drain and failures

| Run | Result |
|---|---|
| Drain | 6,758 ms; stall 60.9 ms; p99 17.8 ms against 3.01 without it; steal 0.026 |
| Failover after a kill | 68.7 and 74.0 ms, no errors |
| Failover after a pause | 356 and 366 ms, no errors |
| Restart | 897 ms, 36,709 errors |

## Small machines, one copy

| | A | B | C |
|---|---|---|---|
| Restart | 2,513 | 2,799 | 4,583 |
| Its client errors | 27,627 | 29,400 | 39,350 |
| Idle MiB | 38.3 | 38.1 | 38.3 |
| MiB at the end of the load | 1,442 | 1,403 | 1,450 |
| MiB 90 s later | 63.5 | 63.5 | 63.1 |
| First query, median | 5.47 | 5.69 | 3.95 |
| First query, worst | 11.3 | 15.2 | 10.2 |
| `hot-row` for 8 s, writes/s | 16,827 | 18,198 | 16,292 |
| The same on MariaDB | 1,471 | 1,231 | 1,132 |

`sysbench-read-write` did not start, because these machines lacked sysbench.

| System | Machine | Autocommit writes/s | Transactions/s | Page loads/s | Highest steal |
|---|---|---|---|---|---|
| `tenantdb` | A | 19,075 | 6,127 | 2,085 | 3.1 |
| `tenantdb` | B | 48,625 | 13,991 | 9,030 | 0.17 |
| `tenantdb` | C | 64,455 | 14,757 | 9,309 | 0.03 |
| `mariadb` | A | 6,626 | 4,656 | 2,250 | 1.2 |
| `mariadb` | B | 19,124 | 8,623 | 5,716 | 0.003 |
| `mariadb` | C | 12,206 | 5,864 | 5,308 | 0.51 |
| `mariadb-thread-pool` | A | 7,173 | 4,081 | 3,185 | 0.08 |
| `mariadb-thread-pool` | B | 12,280 | 8,149 | 4,904 | 0.002 |
| `mariadb-thread-pool` | C | 9,796 | 5,793 | 3,876 | 0.07 |

Commit p99 at each scheduled rate:

| System | Machine | 2,500/s | 5,000/s | 10,000/s | 20,000/s | 30,000/s | 40,000/s | Highest steal |
|---|---|---|---|---|---|---|---|---|
| `tenantdb` | A | 1.55 | 1.78 | 3.37 | 4.65 | 5.62 | 78.1 | 0.08 |
| `tenantdb` | B | 2.23 | 2.04 | 5.76 | 39.1 | 35.1 | 383 | 0.76 |
| `tenantdb` | C | 2.96 | 3.51 | 3.84 | 5 | 44.5 | 495 | 0.09 |
| `mariadb` | A | 6.12 | 6.21 | 105 | 2,956 | 5,192 | 5,552 | 0.12 |
| `mariadb` | B | 8.28 | 36.3 | 464 | 4,047 | 6,009 | 6,809 | 0.56 |
| `mariadb` | C | 3.52 | 7.65 | 177 | 3,973 | 5,108 | 6,277 | 0.14 |
| `mariadb-thread-pool` | A | 3.55 | 6.15 | 972 | 4,177 | 6,304 | 6,899 | 0.05 |
| `mariadb-thread-pool` | B | 15 | 683 | 4,610 | 6,818 | 7,566 | 7,653 | 0.83 |
| `mariadb-thread-pool` | C | 3.67 | 4.44 | 1,279 | 5,404 | 6,839 | 7,251 | 0.04 |
