# Soak

## Problem

The fault test kills every server within a minute, so it cannot show a leak.
[The soak](../docs/fault-testing.md#soak) spares two of the three servers.

## Choosing the measure

- Samples are taken between rounds, when the same three accounts exist on the same owners.
- The first version compared medians. Resident memory followed the throughput, and so the load on the
  shared machine: one server read 70.9 MiB and, two minutes later, 42.0 MiB. Disk use alternates
  between two levels, 16 MiB apart. A leak raises the minimum and these do not, so it compares minima.
- The first run's minima rose by about 5 MiB in ten minutes. Heap profiles (jemalloc, about 100 per
  server, taking each call site's minimum per quarter of the run) showed only the block cache and the
  row cache filling. The row cache was too large to fill in the first third, so it went from 8 to
  2 MiB.
- A review found that the minimum of the last third misses growth that starts within it. The check
  now takes the last ninth, which is never lower.
- The limits detect a steady leak of about 1 MiB, half a descriptor or 2 MiB of disk a minute. A
  smaller one passes. etcd is not sampled.

## Runs

All ran on tmpfs, on 18 CPUs shared with compilers at load averages of 25 to 245.

| Commit | Rounds; faults; moves; commits | `s0`, `s1`: minima by third | Result |
|---|---|---|---|
| `8602d3f` | 46; 184; 5,272; 2.9 million | Memory 37, 42, 47 and 36, 43, 45 MiB; descriptors 56, 54, 56 and 54, 56, 56; disk 51, 64, 64 and 48, 61, 64 MiB | Growth within the limits. 98 violations, from [the two defects](fault-testing.md#stricter-rules-for-errors-moves-and-stalls) that the stricter checks found. |
| `772cb88` | 40; 160; 4,322; 2.2 million | Memory 33, 36, 30 and 30, 37, 29 MiB; descriptors 56, 54, 29 and 56, 57, 28; disk 80, 96, 95 and 77, 92, 97 MiB | No violation; longest stall 1.71 s |

The second run's samples also pass the later rule: the last ninth's minima are 39 and 40 MiB of memory,
58 and 56 descriptors, and 96 and 97 MiB of disk. Single samples reached 71 MiB, the last two among
them. The restarted server's rose at the same times, so throughput is the likely cause. A run of 15
minutes on the same commit, with heap profiles and 108 faults, had no violation either; the live heap's
minima on `s1` were 19, 19 and 16 MiB in its last three quarters.

## Two incomplete runs at `40a5364`

**Neither reached 30 minutes.** Both ran on tmpfs at load averages of 60 to 90.

| Allocator | Ended | Samples of `s0` and `s1` |
|---|---|---|
| The soak's override, with 6 s of idle time | Stopped after 6 minutes | Memory rose to 527 and 612 MiB. Of `s0`'s, 470 MiB were `LazyFree`: with the server's new `muzzy_decay_ms:-1`, the override freed pages only with `MADV_FREE`. It is removed. |
| As shipped, with 30 s of idle time | **Failed** after 8.5 minutes and 40 faults | Nine samples each, without a trend: memory 39 to 61 and 38 to 138 MiB (the first), 52 to 62 descriptors, disk 80 to 109 MiB |

In the failure, four faults had left 50 background writes with an unknown outcome. The load's check
searches their subsets, and reports more than 44 as a mismatch without searching. So that round shows
neither a lost write nor its absence, and the earlier rounds' other violations, if any, were not
printed. The soak now checks that load after each fault instead of after four. Three short rounds with
this change had no violation in 12 faults and 871 moves.

## A complete run at `27f7e09`

30 minutes with the shipped allocator policy, on tmpfs and 8 CPUs, beside benchmarks and a build: 32
rounds, 128 faults, 7,102 moves and 3.1 million acknowledged writes. There was no violation.

| Minima by third | `s0` | `s1` |
|---|---|---|
| Memory, MiB | 34, 41, 41 | 40, 39, 39 |
| Descriptors | 52, 54, 54 | 55, 53, 53 |
| Disk, MiB | 86, 95, 99 | 75, 96, 103 |

Disk use was still rising slowly, within the limits. The longest stall was 3.40 s, under `stop_etcd`; under
every other fault it was at most 1.48 s.

## With peaks and continuous load

The soak now also compares each round's peaks, and its load runs through all faults of a round. The limits
for peaks were set before the first run. Both runs used an 8-CPU virtual machine.

| Commit | Seconds | Acknowledged writes | Moves | Result |
|---|---|---|---|---|
| `7aeb120` | 1,500 | 1,379,680 | 3,947 | Two violations |
| `8a4fcf6` | 1,800 | 1,468,522 | 4,417 | None |

- In the first run, a read got error 1213 during one cut link: the same living owner counted twice as a
  failed one. `6cc60e2` fixed that after the second run had begun, so that run does not show the fix.
- Its other violation was the idle descriptors of `s2`, which rose from 65 to 76. That server is killed and
  erased repeatedly, and its samples range from about 65 to 90. We took it for noise, without proof, and kept the limit.
- The soak does not bound stalls. In the second run, one client's gap overlapped all four faults of a round
  and counted as 3.45 s. **Its cause is open.** The next longest was 1.03 s.

## A run at `3608660`

30 minutes on a shared machine. **It failed one check**: the idle disk use of `s2` rose from 68.5 to 104.4 MiB. That server
ended with copies of both busy accounts, and its samples ranged from 68 to 121 MiB. The sum over all servers stayed
between 276 and 314 MiB, and ended at 296. The check measured placement, so it now applies the same limit to that sum.

One client stalled for 2.62 s outside any fault, at a load average of 88. The soak did not bound stalls then, and does now.

## A run at `4c9c5d4`

**It failed one check**: a `move` command [crashed at its exit](bugs/command_crashes_at_exit.md), presumably from that cause,
which was fixed later. The longest stall was 1.51 s. The median after a kill rose from 0.13 to 0.99 s, which matches the
second for which [a reset link keeps its locks](bugs/reset_link_loses_session_state.md).

The next run, at `10ef94e`, passed: 33 rounds and 1,019,024 writes, with a longest stall of 1.50 s.

An independent review showed that the sum alone lets a shrinking server hide another's growth. The standbys are now
placed before each sample, as the owners were, and the limit applies to each server and to the sum.

## A run at `b376d52`

30 minutes, at a load average of 30 to 120 on 32 CPUs: 4,095 moves, 106 kills, no lost or stale answer, and no stall over 1.5 s.
Each server's idle disk use and memory were flat. **It failed one check**: the peak memory of `s2` was 322 MiB in one late round,
against 239 MiB in the middle third, with a limit of 64 MiB. The next two rounds had 218 and 231 MiB. That process was
restarted in the same round, and the other servers' peaks ranged from 160 to 326 MiB throughout, so this is no leak. Most of it was
[free pages](bugs/free_pages_dominate_peak_memory.md). The limit is unchanged.

With that fix on `bacb994`, the soak passed at a load average of 80 to 145: 31 rounds, 2,554 moves, 90 kills, no stall over
1.4 s, and peaks of 100 to 226 MiB.
It passed again at `35f1c22`: 32 rounds, 956,474 acknowledged writes, and no stall over 1.7 s.
