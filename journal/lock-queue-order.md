# Stalls of over 2 s without a fault

## Problem

Simulator seeds 5981, 80196 and 2000810 had a transaction of over 2 s without any fault. A sweep of only such
scenarios (`--scenario faults=none`) failed in 12 of 16,433 seeds. Timing each statement of six showed two causes.

## Small fragments

The window of a staged transaction counted fragments, and halved whenever one took 5 ms longer than the fastest.
Where sync times vary by more than that, it stayed at one fragment. The simulator's fragments have as little as
1 KiB, so a transaction of 300 KB took 300 syncs, and held its locks meanwhile. The window now counts bytes, and is at
least 256 KiB. That is one fragment of the default size, so the default behaviour is the same.

## Queues of hot rows

In the other seeds, about 600 transactions a second shared 18 hot rows, and a round trip took 10 ms. Waiters were served in arrival
order, so one that held a row waited behind a hundred that held none, and that row's queue grew in turn. The first guess was that
cutovers caused this, since each shuffles the queues. They do starve single waiters, but the backlog is as large without moves.

The table counts over the 26 most contended scenarios of seeds 1 to 200,000.

| Order | Transactions over 2 s | The same without moves | Deadlocks |
|---|---|---|---|
| Arrival | 2,851 | 3,414 | 2,612 |
| Arrival, and all shared waiters together | 1,856 | 2,810 | 3,100 |
| The transaction's first wait, also across moves | 48 | 601 | 1,479 |
| That, and all shared waiters together | 45 | 174 | 1,672 |

Serving shared waiters together raised the number of failing seeds from one to four, and was not kept. The next table
counts over 109 scenarios, with waiters that hold no row yielding to those that do.

| They yield for | Transactions over 2 s | The same without moves | Deadlocks |
|---|---|---|---|
| 0 | 355 | 702 | 3,651 |
| 100 ms | 510 | 562 | 1,986 |
| 1 s, chosen | 8 | 11 | 1,498 |

The bound prevents starvation. The cost is that on a saturated row, a one-row statement can wait up to 1 s longer than
in arrival order. Locks on whole spaces keep their arrival order: the search for deadlocks skips waiters, which is
only valid for the two modes of a row if a new request can overtake.

The simulator's arrivals are an open loop, so a scenario can still offer more than its hot rows can take, with or without
moves. One of those 109 does. The bound of 2 s and the workload are unchanged.

## Result

The three seeds pass. The same sweep now fails in 2 of 16,433 seeds: 25108766 with a transaction of 2.01 s, and 26009458 with one of
2.14 s. Those two were not examined.
