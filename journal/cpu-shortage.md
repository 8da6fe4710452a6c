# The stall when CPUs are short

## Problem

The standard move has 32 connections for 3,000 transactions a second, so each has 10.7 ms for five statements. At `c7f2cd31` they fell
behind by seconds on the emulated network, with or without a move. Beside two busy processes for each server, the median stall on loopback was 66 ms.

## Method

A temporary build had a switch for each change, and recorded nested intervals of each transaction in the client, the gateway and the owner. Variants alternated
in slices of about 1 s under the standard load, without moves. Cells have the median and the range of three or four slices. "Stall" is a slice's longest transaction
from its scheduled start. The **quiet** machine has 32 virtual AMD EPYC CPUs. The **busy** one is an Intel machine with a load average of 20 to 45, on which wake-ups cost about half as much.

## Where a transaction waits

Means in ms. "Hops" are the time between the process that holds the client's socket and the owner's session, including four round trips on the network.

| | Total | Client and its socket | Hops | Confirmations | Statements | Own sync | Then the standby | Wake-up and apply |
|---|---|---|---|---|---|---|---|---|
| Gateway, emulated network as at `c7f2cd31`; quiet | 6.47 | 1.11 | 3.17 | 0.08 | 0.20 | 0.69 | 1.03 | 0.20 |
| Its slowest 1% | 14.48 | 1.38 | 10.59 | 0.07 | 0.37 | 0.72 | 1.14 | 0.21 |
| Its limit, with a sync of 0.34 | 1.8 | | 1.00 | 0 | 0.20 | 0.34 | 0.25 | |
| Direct, and partly relayed, around moves; busy, on tmpfs, real-time | 1.36 | 0.36 | 0.35 | 0.21 | 0.22 | 0.01 | 0.15 | 0.05 |

So the statements are 3% of the time, and the confirmations 1%. Most is queueing at the gateway's and the owner's loops, and in the emulation.
On the quiet machine the owner's loops use 4.1 to 4.9 of 8 CPUs, since few requests share a wake-up.

## The real-time policy

**Invariant.** A server's real-time threads never take more than 80% of its CPUs for longer than one sample, of 100 ms under load, and no loop keeps the policy for more than 20 ms
without sleeping. The policy changes only timing. Without the permission, or without the kernel's statistics, the threads stay fair.

A loop that shares its CPU with a busy process waits for scheduler ticks of 4 ms. `real_time_priority` existed, but was off, and gave the policy up when no CPU was spare, which is this case.
The governor now limits the threads' own load. If they queue, another process has real-time threads on these CPUs, and it backs off for 5 s. It is on by default.
A loop that spins in a library cannot enforce the 20 ms itself, so the governor [also checks them](bugs/real_time_loop_spins_on_a_fair_threads_lock.md), every 25 ms.

| Quiet, direct, with shedding | Median | p99 | Stall | Loops in the run queue, CPUs |
|---|---|---|---|---|
| Fair | 2.63 | 5.7 (4.8-7.6) | 8.6 (6.7-13.2) | 0.27 |
| Real-time | 2.72 | 4.7 (4.6-5.2) | 6.3 (6.1-9.3) | 0.11 |
| Two busy processes: fair | 3.79 | 12.5 (11.8-12.8) | 19.5 (16.0-20.6) | 1.13 |
| Fair, with unpinned loops | 4.22 | 13.5 (13.5-16.3) | 35.7 (28.6-37.9) | 2.47 |
| **Real-time** | 2.68 | 5.0 (4.5-8.9) | 8.9 (7.3-14.6) | 0.10 |

Saturated writes ran at 93,000 (90,700-95,500) a second without this entry's changes, and 94,300 (92,200-97,300) with them. Pages ran at 9,310 (8,800-9,400) and 8,830 (8,000-9,500), which does not rule out a loss.
Two fault histories with three servers on the same two CPUs had no violation.

## The other changes

**Shedding.** Connections were spread by number, so the loop with a replication link was the busiest, and above the 80% at which a thread may become real-time. It now passes
direct connections to the least busy loop. Forwarded sessions stay. Three alternating runs on the quiet machine, with the real-time policy:

| | Without | With |
|---|---|---|
| Busiest loop, % | 81; 77; 78 | 66; 64; 65 |
| Stall | 10.0; 9.2; 9.1 | 10.1; 7.2; 7.3 |
| Stall beside two busy processes | 73; 17; 28 | 20; 9.4; 9.1 |
| Steal in the latter | 2.1; 0.16; 0.10 | 1.4; 0.02; 0.19 |

**Connections to the standby.** After a first move, the source's first forwarded statements waited for TLS handshakes with the standby. They now happen during the copy.
That move's slowest transaction took 21.5, 20.8 and 21.8 ms before, and 4.8, 4.3 and 3.7 after (busy machine, tmpfs, 30% of the load, alternating).
Letting the owner confirm while a connection opens would cover more cases, but makes the gateway's confirmation depend on the loop that a login gets.

**Stale timers.** Each forwarded request left a timer that woke the gateway's loop 50 ms later. Without those, the gateway had 42,000 and 44,000 context switches a second instead of 51,000 and 49,000
on the busy machine. On the quiet one, whose gateway slept less, the count stayed and its CPU time went from 2.59 to 2.37 CPUs. No gain in latency is established.

**Small gateways.** A gateway's loop N reached the owner's loop N, so all gateways with one thread shared one loop. Each process now adds a random offset.
With four such gateways at 40% of the load, a transaction took 5.2, 218 and 1.9 ms at the median before, and 3.7, 1.4 and 1.4 after (alternating, at load averages of up to 70).

## The emulation's own share

It is configured for a round trip of 0.25 ms. These are the kernel's times for TCP handshakes under the standard load.

| Quiet machine | Median | Mean | p99 | Remark |
|---|---|---|---|---|
| As at `c7f2cd31` | 0.46 | 0.52 | 1.3 | 2.6 CPUs, with one thread 80% busy. It adds about 1.3 ms to a transaction's five round trips. |
| The same beside busy processes | 0.48 | 0.67 | 6.4 | |
| Two polling threads on CPUs of their own (`58190e85`) | 0.33 | 0.92 | 3.5 | **Worse.** Waking the receivers saturated them, and the clients were short of CPUs. |

Polling had given 0.29 with a p99 of 0.32 on the busy machine, so it was kept until the quiet one showed this. The program's nice value was a second fault: it shared an autogroup with the
load generator, whose threads then spent 2.6 CPUs in the run queue for 1.6 of work. The program now has its own session, four queues for each device and `SCHED_FIFO`, and avoids the CPUs of the clients
and of the first server. At a load average of 100 on the busy machine, that gave 0.32 with a p99 of 0.37. It has not run on the quiet machine.

## Not kept

| Attempt | Result |
|---|---|
| No confirmation for writes inside a transaction | Not built. The commit proves only transactions that commit: a client may act on a row count or a duplicate key, and roll back. It would save 0.08 ms through a gateway. |
| Real-time loops in the gateway | No gain: the clients on its CPUs then wait instead. |
| Nice −10; time slices of 100 µs; no yields in loops and spin locks | No gain beside busy processes. A nice value counts only within an autogroup or a cgroup. |
| No polling between confirmations on the standby | It saves 0.6 CPUs there at the same latency, but pages fell from 8,830 to 8,490 a second. |

## What stands in the way

T1 is not shown. The longest transaction of a second without a move is 6 to 9 ms at the median, and reached 15, so the p99 over moves will exceed 10 ms. The median transaction already takes 2.7 ms
on loops that are 60% busy. It needs less CPU time for each request at this rate: the owner's profile is flat, with no function above 2%.
