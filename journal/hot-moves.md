# Moving an account that fills its link

## Problem

An account that wrote at 72% of a link of 100 Mbit/s had not caught up after 195 s. `bench/hot_move.py` repeats that: eight connections
make commits of 200 kB, and the account moves to a server without a copy. On `f6c4969b` a snapshot of 62 MB took 36 s instead of 5.2. The account was
not slowed meanwhile, so 330 MB of commits were waiting by then. The catch-up sent 7 MB/s of them, while the account added 3.6.

## The least time

Let the link carry *C*, the snapshot have *S* bytes, and the account write *w*. Each commit crosses the source's link to the standby, and again
to the destination. So the backlog shrinks by *C* − 2*w*, and the move takes *S* / (*C* − 2*w*).

| *w* | Time, in *S*/*C* | Writes that the account loses, in *S* |
|---|---|---|
| 0: **the least time** | 1 | 0.72 |
| *C*/6: chosen | 1.5 | 0.83 |
| 0.31 *C*: 45% of the replay, as before | 2.6 | 1.1 |
| 0.72 *C* during the copy, then 0.31 *C*: as before, with the whole link in use | 10.3 | 2.8 |
| *C*/2 or more | Never | |

A lower limit thus costs the account fewer writes in all. The pacer leaves about 8% of the link unused, which turns 1.5 into 1.7. The first
second, in which the limit falls, adds about 2 s.

A second bound follows from the latency. *N* connections with commits of *B* bytes, of which none may take 2 s, write at least *N·B*/2 a second.
No throttle can then finish a move if *N·B* exceeds what the link carries in one second.

**Invariant.** The throttle and the pacing change only when commits return and when bytes are sent. No message or format has changed.

## Changes

These are the five loads of `HotMoveTest`, in the simulator's virtual time, on a link of 12.5 MB/s. Each row leaves one change out. Times are in seconds.

| | Commits of 200 kB | Of 7 kB | Half of the link | All of it | Three copies |
|---|---|---|---|---|---|
| The least time | 5.5 | 5.5 | 5.0 | 6.1 | 4.7 |
| **All changes** | 9.9 | 8.8 | 7.9 | 11.7 | 7.7 |
| No limit during the copy | Over 60 | 16.0 | 18.2 | Over 60 | 23.9 |
| A limit of 45% of the transfer, instead of a sixth of the link | 14.9 | 13.8 | 12.3 | 17.7 | 15.2 |
| A move that yields does not get what its account has given up | 13.3 | 8.8 | 7.9 | 13.4 | 7.7 |
| Its streams reserve their turns as times, at the lowest rate | 10.6 | 8.8 | 7.9 | 11.6 | 7.7 |
| One catch-up chunk at a time | 10.2 | 8.8 | 7.9 | 11.7 | 7.8 |

- **A limit during the copy** starts only if the account has written more than half of all that the copy has sent, and if the records that
  travel beside the files lag. A pause of the copy, a slow disk or `moves.transfer_rate` therefore starts none. Unit tests cover each condition.
- **The link's rate is estimated** as the transfer's plus the standbys' share, and averaged. A first version took each window's value and rose by 5% a
  window. The lumps of 256 KiB then held the limit a quarter too low.
- **Yielding.** The account's own commits made its move yield to 1/16 of the link, which lowered its limit, which released its commits in groups, which waited for the link again.
- **Two chunks in flight** gain little here. In `bench/run tail-replay --round-trip-ms 30 --cpus 2 --seconds 4`, on a loaded machine, they replayed 41,000, 84,000 and 43,000 commits a second, against
  19,000, 29,000 and 29,000. The backlogs differed, and the catch-up times overlap.
- **The pacer** needed [5 s to notice](link-pacing.md#hosts-that-lose-their-cpus) that the account had been slowed. The simulator has no pacer.

## On real processes

On a shared machine with a load average of 20 to 85 on 32 CPUs. The link limits these runs, and none had a client error or changed a role.

| Link, snapshot | Build | Least time, s | Move, s | Longest commit, s |
|---|---|---|---|---|
| 100 Mbit/s, 62 MB | `f6c4969b` | 5.2 | 224 | 0.95 |
| | With the changes | 5.1 | 10.7; 11.2 | 0.94 |
| 100 Mbit/s, 121 MB | With the changes | 10.2 | 18.7; 19.2; 19.0 | 0.94 |
| | Without the pacer's reading of a draining queue | 10.2 | 21.1; 21.3; 19.8 | 0.94 |
| | Without its faster growth at low rates | 10.2 | 20.6; 19.2; 18.5 | 1.00 |
| 1 Gbit/s, 590 MB | With the changes | 4.9 | 9.6 | 0.10 |

The account keeps a quarter of its writes over the whole move. A move of under about 8 s of the link misses twice the least time by its first 2 s.
The faster growth matters only if the pacer has fallen far before the limit begins: four runs of 62 MB took 13.3 to 15.4 s without it.

## Many connections

No write was delayed for over 1 s, so 32 connections kept 6.4 MB/s, and their move failed with "does not catch up". Single runs, on a loaded machine, with a
snapshot of about 65 MB and a least time of 5.5 s:

| Longest delay | 16 connections: move, longest commit | 32 connections |
|---|---|---|
| 1 s | 20 s, 1.02 s | Failed after 84 s |
| 1.5 s after the commit | 14 s, 1.52 s | 36 and 48 s, 1.83 and 2.23 s |
| 1.5 s, including the commit's wait for the link | 15 s, 1.50 s | 54 s, 1.50 s |
| **1.7 s, including that wait** | 14 s, 1.64 s | 34 s, 1.70 s |

The longer bound applies only after the shorter one has spared the account 5 s of delays. **These loads miss twice the least time**, and by the count above 32 connections
need at least 12 s. From about 45 such connections the move should still fail; that was not run. Only a standby that forwards the commits to the destination would lift that bound.
That is a new protocol step, and was not built.

## A writer of several times the link's rate

On one schedule, the move of `MoveTest.AThrottledLargeCommitDoesNotStallTheWritersOfItsRows` had not ended after 30 s. That account writes 22 MB/s on a link of 4, and has one copy.
Its limit fell by a quarter in each window, and a window that held one large commit raised it to 8.5 MB/s again. Now the limit halves, and follows the transfer's rate while that is the cause of the lag.

| Seconds, in the simulator | Before | After |
|---|---|---|
| That test's load, seeds 1 to 10 | 12.1 to 20.8, median 17.6 | 6.6 to 16.9, median 6.6 |
| The move starts 1 s after the load, seeds 1 to 4 | 37 to 45 | 28.5 to 29.6 |

## A neighbour that fills the link

A full window adds 150 to 300 ms to a candidate's lag at any write rate, which [looked like a slow replica](bugs/moves_on_full_link_fail_or_remove_standbys.md).
An account of 50 kB/s was cut to 18 kB/s. While commits wait for a link, the throttle now accepts the longest lag that still allows a fence, and none of 16 simulated moves of that account had a limit.

An account that writes as much as the 1/16 of the link that its move may use is still slowed. At 250 kB/s on a link of 4 MB/s it was cut to a third, and moved in 56 to 73 s.
