# Isolating accounts' CPU time, memory and disk

## Problem

At `24c602a`, a statement yielded every 256 rows, whatever a row cost. A scan with 1,000 `LIKE` terms
held its event loop for 76 s, and with it other accounts' commits, replication and moves. Only arenas
were charged, so one row of 625 copies of a 16 MB value exhausted the owner and then the standby.
Nothing bounded the sum over accounts. [The manual](../docs/isolation.md) describes the result.

## CPU

Only the last option was built; the others were rejected by reasoning.

| Option | Judgement |
|---|---|
| A clock read at each row and function | About 20 ns, more than evaluating a column. It cannot interrupt one `UPPER` of 64 MB. |
| A check inside every loop over a value | Hundreds of sites, and none inside OpenSSL or zlib |
| Preemption by signal | Unsafe while a fiber holds a spin lock or is inside the allocator |
| Handing a blocked loop to a spare thread, as Go does | Every fiber would change threads at arbitrary suspensions, and the compiler caches the address of `errno` across them |
| A shared tick, and the request's own stack continues on a worker | One load per check. The thread changes at two known points, with only SQL frames on the stack, and all primitives already work on plain threads. |

A low-priority thread can be preempted while it holds a lock that a loop needs. The slots keep the
number of runnable workers near the number of CPUs, so that the holder soon runs again. For the same
reason, a worker that wakes takes a slot only at its next preemption point.

## Memory

| Option | Judgement |
|---|---|
| A charge at each site | What `24c602a` did, and it missed most sites |
| jemalloc's per-thread counters, read at each fiber switch | Free, but it drifts: a result buffer is allocated by the statement and freed by the RPC writer, so a long dump would exceed any limit |
| A header on every allocation | Exact, but 16 bytes and two atomic additions for each |
| Sampling in `operator new`, as in a heap profiler | Chosen. A sample remembers its session, so it does not matter who frees it. The fast path is one subtraction, and `operator delete` tests the address's alignment. |

`operator new` never fails for a limit, because the transaction layer is not exception-safe. Limits apply
at preemption points. Touching memory takes time, so the tick bounds the overshoot, and the few functions
that copy a whole value ask first. PCRE needed its own allocator hook: it keeps up to 64 MiB per pattern.

## What the checks found

`tests/integration/test_loop_iterations.py` first ran with a limit of 10 ms, on a busy machine:

| Cause | Blocked, ms of CPU time | Fix |
|---|---|---|
| `COMMIT` of 200,000 updated rows: a short text and no preemption point | 188–204 | A large write set leaves the loop |
| A forwarded 40 MB statement, or 16 MB of user variables, as one RPC message | 26 | Parts of 64 KiB, admitted before they are received |
| A block of under 64 KiB that LZ4 expands to 16 MB, read on the loop | 19–25 each | Loops read blocks of up to 16 KiB |

Wrong guesses: staged memtable entries are allocated by the committing fiber, and stayed charged to its
session until the next checkpoint. The command line has event loops too, and its first warning about one
corrupted its JSON output.

## Disk

A transfer was admitted at the same threshold as a commit, so fifty moves left the residents nothing.
Transfers now leave a headroom. For inodes, a fixed share per account would let ten accounts take all.
A share of what *remains* cannot. Change log files are created only at a flush, so the budget also counts
the segments that have no file yet.

## Measurements

`bench/run abusive-tenant --seconds 4 --repeats 1 --mover-megabytes 100`, with 8 CPUs per server and two
copies, in a 32-CPU virtual machine, shortly before `d44e665`. Each column is one run, and gives the
neighbours' p99 as a multiple of theirs alone, which was 1.9–2.4 ms.

| Beside | First run | Reserved row buffer, idle-priority abusers | Second, with one allocator arena for all workers | Second, with `SCHED_IDLE` workers | Arena and `SCHED_IDLE` | Neither, with a 32 GiB limit |
|---|---|---|---|---|---|---|
| Scans | 1.2 | | | | | |
| Expensive rows | 1.2 | | | | | |
| Wide results | 8.5 | 12 | 2.2 | 2.6 | 2.5 | 2.6 |
| Slow readers | 2.1 | 1.7 | 1.0 | 1.6 | 2.0 | 1.5 |
| Large texts | 3.4 | 2.9 | 2.1 | 2.8 | 2.7 | 4.4 |
| Inserts | 3.2 | | | | | |
| Ten accounts | 5.9 | 4.4 | 3.5 | 3.6 | 4.5 | 4.4 |

Workloads that only compute meet the target of 2. Those that touch much new memory do not, and the cause
was open until [the traces](#why-memory-heavy-requests-delayed-the-loops). It is not the return of free pages at the limit, since the last column has none, nor the
workers' priority. Page faults, which are slow in a virtual machine, are the next suspect.

For wide results, every variant did better than the two runs without one. Single runs cannot show why,
so neither change was kept. The shared arena is the one to measure again: it may spare the loops'
arenas from being purged, although large texts lost a fifth of their throughput with it.

A run with 4 CPUs through a gateway was spoilt by the host (p99 of 11.8 ms alone). Its moves took up to
1.5 times as long, except beside inserts (2.1) and ten accounts (2.4).

The cost to short statements was not timed alternately. In a profile of `autocommit` on two CPUs, the
meters, the sampler and all clock reads take 1.8% of the loops' samples, and the ticker 0.7%.

## Why memory-heavy requests delayed the loops

We recorded `sched_switch`, `sched_wakeup` and a sample every 250 µs with `perf record`, for 1.5 s on a server with
two CPUs (Linux 7.3, `preempt=none`, 250 Hz). A script then added up who held the CPU while a thread of normal
priority had been runnable for over 0.5 ms. Tracing itself slows this virtual machine, so compare only the columns.

| ms | Alone | Beside wide results | Beside large texts |
|---|---|---|---|
| Loops asleep anywhere but in `epoll` | 0 | 0 | 1 |
| Threads of normal priority runnable, in waits over 0.7 ms | 245 | 2,278 | 290 |
| Meanwhile a worker cleared a new page | | 297 | 50 |
| Meanwhile a worker copied inside `send` | | 39 | |
| Meanwhile a worker ran one `memcpy` | | 28 | |

So three suspects were wrong: no loop waited for `mmap_lock` or an arena's lock, and TLB shootdowns were not among the
samples. **The loops were runnable, behind a worker.** EEVDF selects a thread of any priority once the loop has had more
than its share, and ends that thread's slice only at the next tick or wake-up on that CPU. A statement that computes
yields at a preemption point each millisecond. A copy of 48 MB has none, and its page faults take several times as long as the copying.
That also explains why `SCHED_IDLE` had not been enough.

| Option | Judgement |
|---|---|
| Yield inside every large copy | The same hundreds of sites as above |
| A timer signal whose handler yields | Interrupts system calls, and costs a timer for each thread |
| Real-time priority for the loops | Needs a privilege, and can starve everything else on the machine |
| Another thread reads the worker's CPU clock | Chosen. The kernel updates the worker's run time to answer, notices that its slice is over, and preempts it if another thread waits. It works for every background thread. |

On 8 CPUs, one run each. The second row reads the clocks every 250 µs, limits socket calls to 64 KiB and gives workers
one arena. The abusers' clients now have their own CPUs: on the load generator's, they had delayed it in the same way.

| Neighbours' p99, times | Wide results | Ten accounts |
|---|---|---|
| Before | 6.3 | 4.0 |
| Clock reads, bounded calls, one arena | 1.5 | 2.4 |

One at a time, on a noisy machine with 2 CPUs, single runs beside wide results gave 7.0 before, 1.4 with bounded calls
(against a doubled p99 alone), 1.7 with clock reads too, and 1.4 with all three. The arena raised the abuser's own rate
from 6.4 to 9.3 rows a second.

For ten accounts, several workers on one CPU each took a slice in turn. We changed the threads' attributes in a running
server with 2 CPUs and three such accounts, in seven alternating rounds of 1.5 s on each of two machines:

| Median p99, ms; about 2 alone | A | B |
|---|---|---|
| Workers at nice +10 with slices of 400 µs | 6.1 | 8.0 |
| Their disk reads and decompression too | 5.8 | 6.3 |
| Also a slice of 100 µs for the ticker | 5.0 | 6.4 |
| Also nice +19 | 4.8 | 6.8 |
| Also slices of 100 µs | 3.1 | 5.8 |
| The same, with 150 µs for workers and 100 µs for loops | 3.8 | 5.8 |
| `SCHED_IDLE` for workers and their reads | 4.4 | 5.7 |

At nice +19 a long query would get 1.4% of a saturated CPU, so an account's first worker stays at +10. Slices of 1 or 3 ms
for the loops gained nothing (5.4 and 9.2 ms against 6.2).

## Through a gateway

With those changes, ten accounts behind a gateway still gave a p99 of 33 ms and 81 long iterations. Here the loops did
sleep on a lock, for 173 ms in a trace of 6 s: a worker copied each part of a result under the lock of the forwarding
connection, and was preempted there. Once the worker had its loop do that, it was 1 ms, and the median p99 fell from 6.3 to
4.6 ms on one small machine and from 10.7 to 5.8 ms on another. Priority inheritance would not help, because Linux applies it
only to real-time threads.

A wrong guess: that the governor's purges at the memory limit make the loops fault. They had 600 to 4,700 faults in 4 s
there, and 2,300 to 5,000 alone, so a limit on the purges' rate was dropped.

## Faults of the benchmark

One run on 8 CPUs had 2.1 CPUs of steal time in its baseline, a p99 of 10.5 ms there, and so ratios below 1 for all but
inserts (4.5). Loads with steal time are now repeated. The single baseline also preceded the first checkpoint, which on
2 CPUs raised the p99 without any abuser from 7 to 24 ms. Each case now has its own.

## Final runs

[The manual](../docs/performance.md#isolation) has the run at `fde5365`. A test was ending on the machine when it began, and
a build ran during its last cases. Two loads took three attempts: the baseline of expensive rows (worst p99 3.2 ms) and
inserts (13.8 ms). The baseline of inserts was 8.4 ms, so the manual compares them with the other baselines instead.

**Ten accounts still miss the target.** That run gave 6.0 ms against 2.1, and two more on the idle machine 16.4 against 2.5 and
5.6 against 2.3. Each had 10 to 15 loop iterations over 10 ms, which the four workloads do not cause singly.
Two traces of 6 s on 3 CPUs had the loops asleep for 4 and 18 ms: in the second, 12 ms on a mutex whose caller has no symbols
and 3 ms on a shard of the block cache. That suggests holders that were preempted at nice +19, and the run before that
priority had 2.4. **It is not proven**, and 8 CPUs were not traced. Next, compare +10 for all workers there.

Through a gateway there is no such run at full size. On one machine with 8 CPUs in all and 2 for each server, at `2af3303`,
the gateway had to share its CPUs with the clients, the abusers' included:

| p99; move, times | Direct | Gateway |
|---|---|---|
| Scans | 1.8; 1.2 | 3.2; 1.8 |
| Expensive rows | 1.3; 1.0 | 1.4; 1.3 |
| Wide results | 1.6; 0.9 | 21; 1.4 |
| Slow readers | 0.9; 0.9 | 0.8; 1.2 |
| Large texts | 1.1; 1.5 | 1.5; 2.5 |
| Ten accounts | 3.2; 1.7 | 8.1; 2.6 |
| Inserts | 7.7; 2.4 | 6.5; 2.6 |

Forwarded results are encrypted on the loops, and queue ahead of other sessions' replies on the same connection.
