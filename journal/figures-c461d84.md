# Every run of `c461d84`

[Performance](../docs/performance.md) defines the terms and machines, and has the commands. Times are in ms.

## Moves

| Run of 50 moves | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Steal | 0.033 | 0.022 | 0.017 | 0.026 |
| Median stall | 11.4 | 12.7 | 13.3 | 12.9 |
| Pause | 0.82 | 0.96 | 0.88 | 0.83 |
| Fence to first write | 2.35 | 2.65 | 2.33 | 2.68 |
| Snapshot | 156 | 143 | 128 | 146 |
| Sending it | 568 | 471 | 443 | 563 |
| Until the switch | 851 | 764 | 684 | 849 |
| The same in the first ten moves, of 350 MB | 805 | 715 | 620 | 768 |
| With the history | 1,625 | 1,522 | 1,342 | 1,676 |
| Highest ratio of bytes before the switch to live rows | 1.16 | 1.17 | 1.16 | 1.18 |
| Copy, MB/s | 607 | 635 | 690 | 618 |
| Disk, MB/s | 1,622 | 1,867 | 1,517 | 1,944 |
| Neighbours' p99 | 5.18 | 5.95 | 4.91 | 5.28 |
| The same without a move | 3.16 | 3.33 | 3.20 | 3.45 |

Each run's stalls, in order. [The rise from move 39 on](stall-causes.md#late-moves-read-ahead) is gone.

1. 11.8, 13.5, 13.6, 21.0, 15.9, 17.4, 15.4, 17.4, 9.9, 11.3, 9.2, 10.1, 10.5, 15.2, 25.1, 10.4, 7.8, 10.3, 19.4,
   25.6, 9.0, 15.7, 9.7, 12.6, 8.6, 9.3, 13.8, 11.4, 21.2, 28.4, 12.1, 11.3, 10.8, 10.3, 9.1, 13.2, 23.0, 12.7, 8.6,
   10.9, 9.3, 10.3, 9.5, 25.6, 9.6, 15.1, 11.2, 13.6, 11.1, 9.6
2. 8.1, 18.7, 12.7, 12.6, 8.6, 9.4, 18.3, 12.7, 9.7, 11.3, 11.3, 9.7, 19.3, 15.8, 12.3, 8.6, 10.5, 13.9, 14.1, 17.4,
   12.7, 11.8, 11.2, 22.4, 9.5, 9.1, 14.6, 13.7, 13.9, 8.8, 9.0, 10.2, 7.9, 15.3, 17.3, 11.4, 10.0, 29.8, 28.4,
   26.1, 49.5, 21.9, 8.0, 13.5, 13.3, 16.5, 9.1, 13.7, 12.9, 15.4
3. 12.1, 16.5, 12.1, 18.9, 9.3, 13.3, 14.4, 10.2, 8.8, 14.0, 9.0, 43.3, 11.6, 10.5, 13.9, 14.8, 15.6, 16.1, 9.0,
   11.7, 16.5, 10.7, 14.7, 9.7, 14.2, 10.7, 13.3, 11.1, 8.0, 33.2, 9.9, 17.1, 13.6, 9.7, 23.1, 12.3, 16.5, 17.1,
   12.7, 11.7, 16.4, 12.2, 11.6, 14.2, 10.4, 11.4, 18.0, 17.7, 19.5, 15.2
4. 12.9, 19.5, 10.5, 14.0, 10.5, 16.8, 11.6, 11.0, 24.8, 9.4, 9.4, 13.0, 9.6, 14.4, 11.9, 16.7, 18.4, 16.0, 20.3,
   12.3, 8.8, 9.4, 8.7, 23.7, 12.0, 13.2, 13.4, 11.1, 17.8, 13.5, 9.1, 19.5, 8.6, 10.4, 10.3, 13.0, 21.2, 11.9,
   12.2, 12.5, 10.3, 15.4, 10.1, 17.4, 12.8, 18.4, 17.0, 20.2, 18.2, 11.7

The periods without a move:

1. 7.5, 6.4, 7.6, 7.2, 10.1, 13.3, 5.8, 6.0, 5.9, 6.6, 7.3, 9.7, 7.6, 5.4, 18.4, 5.9, 6.1, 6.4, 6.3, 5.6, 6.0, 17.6,
   13.4, 9.3, 8.7, 6.8, 7.5, 9.9, 33.5, 7.9, 10.3, 5.9, 7.8, 7.6, 7.5, 10.8, 9.5, 7.5, 9.9, 9.6, 13.5, 5.2, 12.3,
   9.0, 6.9, 7.6, 7.4, 61.0, 8.1, 7.4
2. 7.6, 10.9, 9.8, 7.6, 8.4, 7.5, 8.3, 6.7, 10.5, 9.6, 7.9, 9.4, 13.4, 7.6, 9.4, 8.9, 9.8, 20.9, 11.3, 11.1, 9.3,
   8.2, 10.5, 11.0, 11.0, 23.1, 7.5, 6.8, 7.8, 6.4, 7.1, 5.3, 9.6, 6.9, 7.7, 7.0, 11.0, 7.8, 16.2, 6.9, 69.1, 6.3,
   23.4, 6.8, 9.6, 9.5, 7.9, 12.6, 8.4, 7.1
3. 13.7, 6.7, 17.2, 5.4, 10.9, 3.4, 10.8, 11.5, 17.8, 6.9, 46.6, 12.4, 14.4, 5.8, 9.3, 8.0, 13.9, 6.1, 16.3, 5.4,
   9.1, 4.9, 11.5, 6.0, 10.0, 5.5, 10.9, 6.4, 9.3, 8.6, 15.2, 6.0, 23.8, 5.6, 12.9, 4.9, 25.7, 4.2, 8.8, 5.6, 8.1,
   5.8, 9.3, 12.8, 13.9, 16.9, 14.0, 7.0, 11.7, 6.7
4. 10.9, 7.1, 6.7, 6.5, 10.0, 7.1, 8.2, 10.1, 14.8, 5.0, 10.9, 5.5, 9.2, 5.6, 9.6, 84.9, 10.0, 5.3, 10.3, 5.0, 15.9,
   9.8, 7.0, 33.8, 7.4, 4.8, 9.9, 6.4, 10.4, 6.4, 10.4, 16.6, 6.4, 9.8, 8.0, 5.6, 10.6, 7.3, 18.7, 7.3, 7.4, 7.2,
   9.1, 10.7, 11.5, 13.5, 14.2, 8.6, 12.5, 7.1

## Drains, loads and failures

| Drain | Duration | Stall | p99 | p99 without it | Median time to send an account | Steal |
|---|---|---|---|---|---|---|
| 1 | 8,735 | 61.8 | 15.0 | 7.26 | 136 | 0.11 |
| 2 | 12,310 | 46.6 | 17.6 | 3.00 | 217 | 0.08 |

**That is slower than before:** single runs took 6.8 s at `cab679d`, and 7.7 s with a stall of 33 ms just before the pause after discards,
the four streams and the link's shorter queue. None of those three was timed on a drain, so each is a suspect.

For `standard`, a temporary change ran the fixed rates after the closed loops, and those above 20,000/s only on tenantdb. The
unchanged command runs them first, on cold rows. MariaDB's thread pool was left out; at `cab679d` it was 11% faster for page loads only.
Four failovers after a kill stalled 58-67 ms, and four after a pause 327-351 ms, without errors.

## Other moves

All but the first lowered `storage.min_free_space` to fit the disk.

| Case | Near commit | Details |
|---|---|---|
| 40 databases | `3374112` | Stalls: 13.8, 17.0, 11.3, 9.1, 9.4, 10.7, 13.3, 12.8, 33.0, 49.2, 10.8, 13.1, 21.0, 18.3. Steal 0.06. |
| 1,000 connections, small machine | `ce2377b` | Four clusters, 2 CPUs for each server, traced. p99 36.3, and 19.8 without a move. Steal 0.05. |
| The same at full load, large machine | `6c90616` | Six traced moves: 18, 16, 18, 15, 15, 12. Steal 0.02. |
| Separate machines | `0d70105` | Four clusters. Medians 115, 85, 102, 78; worst 314, 319, 238, 181; without a move 72, 40, 59, 37. Copies ran at 105-147 MB/s. Steal under 0.05. |
| The same with 40 databases and 1,000 connections | `0d70105` | 70 moves did not end in 16 minutes, and gave no figures. Each move seals 40 more history files, which are fetched four at a time. |
| 29.3 GB, large machine | `3374112` | Switch after 55 s; 313 MB/s beside a disk's 1,581. The source grew from 867 to 1,666 MiB. Neighbours' p99 was 18, and 61 without the move. **The stalls were not traced.** `verify` was skipped for time. Steal 0.06. |
| 17.7 GB, separate machines | `0d70105` | Switch after 71 s; 126 MB/s, as raw TCP. The source stayed under 971 MiB. The load generator's check passed; `verify` ran out of disk space. |
| 8.0 GB, small machine, a quarter of the load | `ce2377b` | Stall 22, and 29 without the move; 422 MB/s beside a disk's 1,167. Verified. Steal 0.14. |

## 110 moves on one cluster

This traced run near `baa8d2d` had a small machine, 2 CPUs for each server, the full 3,000 transactions/s and few neighbours. The account grew
from 0.7 to 7.0 GB, and a move from 2.9 to 19 s. All 6.9 million commits were verified.

| Moves | Median stall | Worst | Median without a move | Worst |
|---|---|---|---|---|
| 1-55 | 23 | 205 | 11 | 106 |
| 56-110 | 89 | 1,815 | 23 | 1,681 |

**The second half is much worse.** In 93 moves the worst transaction came while the history was fetched, and the longest ones were time behind
schedule on busy event loops. No frequent backtrace is a read. From move 62 on, the machine also ran another benchmark's clients for 14 minutes,
which covers the worst moves. So the run neither shows nor excludes a further defect, and should be repeated on a large machine.
