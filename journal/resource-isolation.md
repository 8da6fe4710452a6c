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
is open. It is not the return of free pages at the limit, since the last column has none, nor the
workers' priority. Page faults, which are slow in a virtual machine, are the next suspect.

For wide results, every variant did better than the two runs without one. Single runs cannot show why,
so neither change was kept. The shared arena is the one to measure again: it may spare the loops'
arenas from being purged, although large texts lost a fifth of their throughput with it.

A run with 4 CPUs through a gateway was spoilt by the host (p99 of 11.8 ms alone). Its moves took up to
1.5 times as long, except beside inserts (2.1) and ten accounts (2.4).

The cost to short statements was not timed alternately. In a profile of `autocommit` on two CPUs, the
meters, the sampler and all clock reads take 1.8% of the loops' samples, and the ticker 0.7%.
