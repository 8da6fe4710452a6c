# Pacing bulk data on a limited link

## Problem

On a link of 1 Gbit/s with a FIFO, the standard move [stalled clients for 5 s](bugs/copy_fills_queue_of_limited_link.md). A window
needs a queue as its signal, and `DelayWindow` aimed at 20 ms. A transaction crosses that queue six times and has 10.7 ms. To be
invisible, a copy must keep the queue below about 0.3 ms, which is 37 kB.

**Invariant.** Pacing changes only when bytes are sent. Its rate has a floor, so a transfer always proceeds.

## Options

| Option | Verdict |
|---|---|
| A shorter target for `DelayWindow` | [Tried before](io-scheduler.md#separate-machines): at 2 ms the stall was still 0.25 to 1.7 s, and jitter collapsed the window. Its receipts pass through two low-priority threads, so a busy CPU looks like a queue. |
| A fixed rate | 90 MB/s gave stalls of 29 to 45 ms, but an operator must know each link and its other traffic. It remains as `moves.transfer_rate`. |
| A low-priority mark | As good, at the full rate, if every queue honours it. The sockets are marked, and nothing relies on that. |
| `SO_MAX_PACING_RATE` | Not built. It is per socket, and near peers get bursts of 64 KiB, so four sockets could queue 2 ms. |
| **One rate for each host, from the kernel's round trip** | Chosen. It needs nothing from the peer, so it also works towards an older release. |

## Design

`BulkPacer` splits the writes of all bulk sockets to one host into bursts of 200 µs, and spaces them. Before each burst it reads
`tcpi_rtt`. `RateController` takes the lowest sample of each 4 ms.

- Two intervals in a row above the delay limit, and not falling, are a queue. Its growth tells by how much the rate exceeds the capacity.
  The rate falls to 85% of that capacity, returns quickly to 92%, and leaves that slowly and then ever faster.
- The limit is 0.3 ms, plus four times the jitter, plus the time of two minimal bursts. The last term lets a slower sender accept more
  delay, which evens out the shares.
- The rate rises only while writers wait for it, so a copy that its disk limits gains no rate that it has never tested.
- A delay that outlasts the decreases becomes the new base.

## A model of the link

`tests/unit/net/rate_controller_test.cpp` runs the controller for 10 s in virtual time. The link has 1 Gbit/s and 0.25 ms unless a row says otherwise.

| Path | Utilization | Median queue, ms | p99, ms | Smallest share of an even one |
|---|---|---|---|---|
| One sender | 94% | 0 | 1.2 | |
| 10 Gbit/s | 93% | 0 | 0.9 | |
| 10 Mbit/s | 92% | 0 | 54, at the start | |
| A round trip of 30 ms | 91% | 0 | 36, at the start | |
| 2, 6 and 20 senders | 94%, 94%, 95% | 0.03, 0.05, 0.12 | 1.3, 1.9, 8.5 | 0.83, 0.81, 0.93 |
| 3 ms of jitter | 81% | 0 | 2.5 | |
| Writers that wake up to 3 ms late | 90% | 0.5 | 1.9 | |
| The round trip rises to 10 ms | 92% | 0 | 2.6 | |

Three first guesses failed in that model:

- With intervals of 4 ms for everyone, 20 senders used 65%. The kernel averages over eight bursts, which a slow sender spreads over more
  time, so each queue caused several decreases. An interval now spans at least 12 bursts.
- A timeout for the new base that counted intervals never expired, because intervals grow as the rate falls: 32% after a route change.
- At 10 Mbit/s the first rate is ten times too high, and the windows stop the sender before the pacer does. The delay then stays
  constant, and steps of 15% were too slow. A decrease now also counts how little the writers waited.

## On the emulated network

Single runs on the large machine, of builds before copies omitted archived history. The link has 1 Gbit/s. Times are in ms, and figures
without a move are in brackets.

| Run | Steal | Stall | Longest service | Neighbours' median | Their p99 | Share of the link |
|---|---|---|---|---|---|---|
| Half of the standard rates, 3 moves | 0.04 | Median 42 (16), worst 69 (18) | 69 (18) | 2.54 (2.48) | 5.4 (4.0) | 82% |
| 50 accounts at once, out and back | 0.22 | Worst 38 (26) | | | 8.5 (5.6) | |
| A closed loop, 4 moves | 0.84 | Median 43 (31), worst 93 (46) | 93 (46) | 4.7 (4.0) | 20 (11) | 73% |
| The standard rates, 8 moves | 2.6 | Median 32,030 (33,887) | 110 (117) | 6.2 (5.1) | 28 (27) | 70% |
| The same, 4 moves, with the delay program on any CPU | 2.4 | Median 6,473 (7,035) | 57 (31) | 5.1 (4.0) | 14 (9.5) | 71% |

In the last two rows the moving account made only 1,716 and 2,740 of its 3,000 transactions a second, so its backlog grew. With a median of
4 ms for a single write, the gateway, the clients and the emulation leave 32 connections no slack even without a move. A backlog that a
move adds to then never clears. **The bound of 2 s is therefore not shown at the standard rates.** The first run had the delay program on the clients' CPUs.

The servers used 7 to 14 CPU-seconds a GB in these runs, against 4.5 on loopback. The estimate is noisy, since it subtracts the load's
own CPU time, but small bursts and their timers do cost more.

## Under little steal

Single runs near `f7d72eaf`, on an idle machine and at the standard rates. Figures without a move are in brackets.

| Run | Steal | Worst stall, ms | Neighbours' p99, ms |
|---|---|---|---|
| 50 accounts at once, out and back | 0.03 | 53 (44) | 9.3 (5.0) |
| A closed loop, 2 moves, at 72% of the link | 0.06 | 46 (55) | 8.5 (5.7) |

## Hosts that lose their CPUs

In the fleet, two of 50 large moves ran at 4 MB/s. Each had a machine with 53% steal at one end. `bench/starved_moves.py` stops a server and its outgoing packets for half of the time, in
periods of up to 30 ms, on links of 1 Gbit/s and 3 ms. Half of the link, 60 MB/s, is then about the limit. A trace of four moves into such a host showed the pacer's rate falling in steps from 92 to 4.8 MB/s.

| Cause | Change |
|---|---|
| One pause raises `tcpi_rtt` for tens of acknowledgements, and during a pause it does not change. Both counted as a queue that is not falling. | `RoundTripMeter` bounds it by the age of the newest acknowledged write, and gives no sample without a new acknowledgement. That bound is never below a real round trip, so it hides no queue. |
| Each false queue lowered the safe rate for good, and so did each burst of other traffic. | A queue that drains faster than the decrease explains restores the safe rate, at most to the rate before it. |
| The rate grew by a share for each interval, and intervals lengthen as it falls. From 1.6 MB/s it took 5 s to reach 9. | The growth is scaled by the interval's length, up to eight times. |
| `DelayWindow` halved for each flight that a pause had delayed. | It shrinks only after 100 ms in which every receipt was late. |

The model's utilization, each time without one change. The other traffic takes a sixth of the link, and the freed capacity allows 71%.

| Path | All | No meter | No restoring | No scaled growth | None of the three |
|---|---|---|---|---|---|
| Pauses of up to 30 ms, round trip 3 ms | 61% | 29% | 54% | 61% | 14% |
| The same, 0.25 ms | 70% | 26% | 68% | 70% | 8% |
| 3 ms of jitter | 92% | 74% | 90% | 92% | 80% |
| Other traffic in bursts of 200 kB | 72% | 64% | 62% | 72% | 62% |
| In bursts of 1 MB | 49% | 46% | 33% | 49% | 35% |
| 100 Mbit/s, of which seven eighths become free after 3 s | 57% | 59% | 56% | 36% | 41% |

The restoring has a cost: beside bursts of 200 kB the model's median queue is 0.5 ms instead of 0. The other paths of the first table changed by at most two points.

Four moves of 50 MB, in MB/s over the whole move. The runs alternated on a machine with a load average of up to 85, whose disk other work shared.

| Stopped host | `f6c4969b` | With the changes | Without the meter |
|---|---|---|---|
| None | 59; 84; 76 | 72; 33; 80 | |
| Source | 52; 48; 40 | 40; 33; 53 | |
| Destination | 41; 15; 6.0 | 52; 33; 54 | 23; 23; 24 |

- The change to `DelayWindow` shows in its unit test, but **not in these runs**. Without it a stopped destination got 67, 58 and 37 MB/s. With stops of up to 80 ms it got
  21, 46 and 47 MB/s with the change, and 34, 39 and 43 without.
- A stopped source did not collapse here, before or after. The emulation stops all its threads at once, and a hypervisor stops each CPU by itself.
- The disk's window stayed at 1.5 to 2 MiB in a traced run. One other run fell to 16 MB/s, with 103 s of waits for that window, presumably because of the shared disk.

## The share of a limited link

T2 asks for 80% of the link over the whole move. Two alternating pairs of four moves of 350 MB, at a fifth of the standard rates on the loaded machine, gave 60 and 75% before, and 73 and 76% after.
**The target is missed.** In the last run the files took 3.22 s, which is 86% of the link and 90% of its payload, beside the account's and its neighbours' replication. The other steps took 0.47 s.
At the standard rates replies and replication take an estimated 14 of the 119.6 MB/s. With the pacer at 94% of the rest, 80% leaves no time at all for those steps, so it needs a standing queue or fewer bytes.
