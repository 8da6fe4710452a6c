# Convergence

## Problem

An account that writes faster than its destination replays never reaches the fence. It has to be
slowed, alone and no more than needed, and the fence must not come while the backlog would turn into a
pause.

## When to fence

| Option | Verdict |
|---|---|
| Lag below a number of commits or bytes | Not built. It says nothing about a slow directory, a cold account or a distant server. |
| Lag divided by the replay rate | Not built. A rate takes a sampling window, which every move would wait for. |
| A probe: the destination reads the directory and replays to a given commit | Built. Its latency is the pause, measured, and it warms all that the cutover uses. |

A fixed limit on the probe would starve moves between distant servers or slow disks, and a limit that
rises with time would fence in the middle of a shrinking backlog. So the limit rises only while the
probes have stopped improving.

## The throttle

The rule is QEMU's: slow the writer while it is more than half as fast as the replica. At first it did not
apply during the snapshot. [That was wrong](hot-moves.md) where the link is the limit.

These figures are from the simulator, in virtual time, with one run each. Closed-loop clients insert
128-byte values, and each connection carries about half of the bytes that they write. A neighbour on
the source commits every 5 ms.

| Commits/s | Catch-up chunks | Move, s | Lowest rate in a whole second | Longest commit, ms | Pause, ms | Neighbour's longest gap, ms |
|---|---|---|---|---|---|---|
| 3,000 | Fixed, 1 MiB | 27.3 | 349 | 61 | 2.9 | 6.6 |
| 3,000 | Sized to take 50 ms | 4.9 | 686 | 33 | 2.7 | 6.3 |
| 30,000 | Fixed, 1 MiB | 7.6 | 7,148 | 31 | 2.2 | 6.5 |
| 30,000 | Sized to take 50 ms | 7.1 | 6,441 | 35 | 3.6 | 6.5 |

The fixed chunk was a wrong guess, in two ways. On the slower link one chunk took almost 3 s, so the
throttle saw windows without progress and kept cutting. And a chunk that was not full counted as "caught
up", so the replica joined the shared link with seconds of backlog, timed out there, and began again.

## Pacing the copy

The copy slows down while the WAL's mean sync latency exceeds twice its usual value plus 0.5 ms. The
first version could fall to 32 MiB/s. On a host whose syncs were slow for other reasons it did, and a
move of an account with 90 MB of archive rows took 5 to 8 s. The floor is now 30% of the peak rate.
