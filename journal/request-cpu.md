# The owner's CPU time per request

## Problem

T3 allows 35 µs of the owner's CPU for an autocommit write and 120 for a transaction. [Recent commits](cost-of-fixes.md) need about 85 and 330.
[An earlier round](statement-cost.md) removed the peaks of the profile. This entry asks what is left in the SQL, transaction and engine layers,
and whether a remedy for the whole program exists. **Nothing was changed**: no option below gains enough for its cost.

## The profile

Percent of the owner's samples at `f6c4969b`, with 3 CPUs, 100 accounts and closed loops, on a Xeon virtual machine that other work kept busy.
Library calls count for the innermost function of tenantdb above them. The last column is all three servers in `bench/run move --scale 0.4 --cpus 4`, on a commit of the same day.

| | Autocommit | Transactions | Pages | The standard move |
|---|---|---|---|---|
| Loops: `sql` | 14.1 | 15.9 | 15.5 | 8.1 |
| Loops: `txn` | 18.4 | 16.0 | 4.4 | 9.3 |
| Loops: `engine` | 9.3 | 10.7 | 7.0 | 4.7 |
| Loops: `mysql`, `cluster`, `net` | 9.0 | 14.5 | 19.3 | 10.7 |
| Loops: scheduler, and libraries without frame pointers such as TLS | 8.0 | 11.9 | 15.1 | 17.9 |
| Loops: kernel, mostly sockets | 18 | 24 | 36 | 22 |
| The rest: change logs, WAL, flushes, compactions, archive, copies | 23 | 7 | 3 | 27 |

| The largest functions of the three layers | Autocommit | Transactions | Pages |
|---|---|---|---|
| `SstBuilder::write_buffer`, a flush | 3.6 | | |
| `DiskSnapshot::get`, a miss of the row cache | 1.8 | 2.1 | |
| `Memtable::HashIndex::find_node` | 1.9 | 1.4 | 0.7 |
| `Memtable::link_batch` | 1.7 | 1.7 | |
| `Snapshot::get` | | 0.7 | 1.3 |
| `normalize_statement` | 1.0 | 1.0 | 0.8 |

Every other function of these layers has about 1% or less. Accessors of a few instructions have up to 0.5% (`SessionContext::get_status`), which points to
cache and TLB misses; the machine has no hardware counters to confirm it.

**What stands in the way of T3.** It needs a cut of about 60%, and the three layers are 42% of a write and 43% of a transaction. With no cost
at all in them, a write would still take about 50 µs and a transaction 190. In the standard move they are 22%.

## Options for the whole program

Each variant ran in its own cluster on the same CPUs. The load generators took turns of 150 ms in random order, 25 turns for each figure,
so that all variants met the same background load. Figures are the event loops' CPU µs per operation, in two consecutive periods.
The compiler's options were applied to the 87 source files that hold 90% of the program's own samples. Pages count 11 statements.

| Run | Variant | Autocommit | Transaction | Page |
|---|---|---|---|---|
| 1 | Unchanged | 54.7, 52.2 | 188, 195 | 562, 487 |
| | Code in huge pages (`MADV_COLLAPSE`, 14 MiB more) | 52.9, 55.1 | 186, 207 | 450, 484 |
| | Heap in huge pages (`MALLOC_CONF=thp:always`) | 48.6, 52.2 | 182, 192 | 439, 443 |
| 2 | Unchanged | 42.0, 46.0 | 194, 169 | 398, 505 |
| | Profile-guided optimization, trained on these loads | 39.7, 42.2 | 172, 154 | 374, 481 |
| 3 | Unchanged | 48.0, 56.5 | 193, 198 | 548, 558 |
| | `-O3 -fno-plt` | 43.6, 57.7 | 187, 192 | 497, 511 |
| | Link-time optimization | 42.9, 54.3 | 179, 192 | 496, 486 |
| | Unchanged, a second cluster | 43.8, 51.7 | 183, 194 | 475, 534 |
| 4 | Unchanged | 44.4, 54.6 | 254, 213 | 509, 513 |
| | Profile-guided optimization | 40.0, 53.9 | 233, 207 | 470, 498 |
| | Unchanged, a second cluster | 42.9, 55.4 | 244, 219 | 462, 531 |
| | Heap in huge pages | 39.4, 47.0 | 233, 215 | 435, 496 |

- **Two clusters of one program differ by up to 15%**, mostly against the one that started first. Runs 1 and 2 lack that control, and
  run 2 first suggested a gain of 5 to 11%, which run 4 halves.
- Code in huge pages, `-O3` and link-time optimization show no gain. The last is also unsafe with fibers that change their thread.
- Profile-guided optimization gains 2 to 8% against the mean of run 4's controls. It needs a second build and a training cluster, and its inlining was not checked against those fibers.
- The heap in huge pages gains 1 to 15% in run 4, the most of any option. It stays off: [earlier runs](commit-path-speed.md) raised the p99 from 9 to 14–17 ms, and the
  stall matters more than the throughput. Its effect on the stall was not measured here.

Not tried, each with at most 1 to 2% in the profile, which this method cannot resolve: prefetching a commit's memtable slots, hash maps instead of the B-trees of
counters and spaces, and fewer readings of the clock.
