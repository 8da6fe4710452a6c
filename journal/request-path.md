# The request path: round trips, scheduling and what is left

## Problem

At `fa871b1`, a page through a gateway took twice MariaDB's time across a network, a lone commit took 0.83 ms for a sync of 0.2,
and a write cost its owner 64 to 77 µs of CPU time.

## Method

One build had a temporary switch for each change, in a shared memory page. The variants ran in random order on one cluster, for
1 to 2 s each, and the whole series ran three times. The machine had 32 virtual AMD EPYC CPUs, 8 for each server, and steal stayed
below 0.05. The standard server had two copies. Slices this short meet different phases of a checkpoint, so differences in throughput below
15% are not established. Each cell has the three runs.

## Round trips

One client with a gateway on its host, and 0.25 ms between hosts. Median latency in ms:

| | Page | Transaction of three writes |
|---|---|---|
| All changes | 9.0, 8.8, 9.0 | 4.1, 4.1, 4.2 |
| Without [parallel confirmation](parallel-confirmation.md) | 16.4, 15.1, 16.1 | 6.0, 6.6, 5.8 |
| Without deferred statements | The page has no `SET` | 4.8, 4.3, 4.3 |
| With `busy_poll = "1ms"` | 7.7, 6.7, 7.8 | 3.6, 3.5, 3.5 |

On loopback with 64 connections, parallel confirmation took a page from 802-869 µs of the owner's CPU time to 635-684, and from
734-785 µs of the gateway's to 921-964. The rate stayed at 8,000 a second, because the gateway then was the limit.

**Deferred statements.** The invariant is that the gateway's copy of the session state always equals the owner's state after the
deferred statements. The gateway answers a `BEGIN` only if the owner's last reply said that it would just open a transaction. It answers a `SET` of
literals only if an owner has answered the same text from the same complete state, for the same account and route. It then updates its
copy, and sends the text with the next request. Any owner, also of the previous release, can resume from that copy. If the owner cannot run
a deferred statement, it runs nothing else, and the session resumes. A flag on the request alone would not do: an old owner would ignore it
after a move, and commit the next statement by itself.

## Scheduling

The mechanisms are those of `ddf8d20`. Clients connect to the owner, in a closed loop. Thousands a second:

| | Autocommit writes | Transactions |
|---|---|---|
| All | 106, 100, 97 | 31.8, 27.0, 31.4 |
| None | 86, 80, 94 | 26.8, 28.1, 28.8 |
| Without admission, which runs open transactions first and sorts new ones by account | 86, 87, 88 | 28.2, 29.6, 29.7 |
| Without priority for replication fibers | 101, 110, 97 | 27.7, 28.1, 28.0 |
| Without spacing of syncs | 92, 111, 107 | 23.0, 27.2, 30.0 |
| All, through a gateway | 101, 95, 116 | 37.9, 38.3, 38.0 |
| None, through a gateway | 87, 105, 93 | 35.9, 36.9, 36.6 |

Only admission shows a gain of its own here. `ddf8d20` measured the other two on 3 CPUs, where a sync's fixed cost matters more.
Running up to three batches between polls took a page from 723-781 µs of the owner's time to 635-684. A standby that polls between an
owner's confirmations gave 9.1, 9.7 and 9.9 thousand direct pages a second against 8.5, 8.3 and 10.1, for 27 to 97 µs more of its own time.

| Commit latency in ms | Lone write, median | At 20,000/s: median | p99 | At 80,000/s: median | p99 |
|---|---|---|---|---|---|
| All | 0.75, 0.69, 0.68 | 1.10, 1.11, 1.06 | 1.8, 1.7, 1.8 | 5.2, 4.0, 5.6 | 546, 71, 834 |
| None of the above | | 1.10, 1.22, 1.08 | 1.8, 2.7, 1.8 | 8.2, 12.3, 12.6 | 96, 139, 251 |
| A link on another loop than its connection | 0.77, 0.73, 0.81 | | | | |
| With `busy_poll = "1ms"` | 0.53, 0.56, 0.45 | 0.87, 0.76, 1.02 | 2.3, 1.9, 2.8 | | |

80,000/s takes 95% of the CPUs. The scheduling halves the median there, but **its p99 was worse in two of three runs.**
`busy_poll` is off because it takes a write at 20,000/s from 160 to 395 µs of CPU time.

## Budget

| Measure | Now | Limit | Target |
|---|---|---|---|
| Owner's CPU time for a write, saturated | 65-80 µs | About 25 | 35 |
| For a transaction through a gateway | 205-208 µs | 80 | 120 |
| Owner and standby for a page | 940-1,000 µs | 215 | 250 |
| Lone commit | 0.68-0.75 ms | 0.3 | 0.45 |
| Median commit at 20,000/s | 1.1 ms | 0.4 | 0.6 |

**All five are missed.** In a profile of writes on 2 CPUs, no function has over 3%: two thirds are tenantdb's own code, 15% the kernel's.
Of a page, the owner spends 21% in the kernel and 14% in OpenSSL, and the standby 44% and 22%. A gateway is 56% kernel time. A server that
forwards for an account that has left therefore still pays much of its cost; it only saves the confirmation, which it answers itself as the standby.

## Not kept, and not built

| Attempt | Result |
|---|---|
| One loop of the owner for each account's forwarded sessions, by a hash | 41.4, 45.2 and 47.2 thousand transactions a second against 38, and 165-190 µs. The best lead. A hash alone would limit a hot account to one CPU, so it needs `LoopBalancer` and a resumption on the other connection. |
| Gateways confirm on the confirmation lane, four loops to one | The standby's time for a page fell from 305-316 to 182-188 µs. It needs a further connection for each loop and standby, and many gateways would spread over all loops again. |
| OpenSSL keeps its buffers, or skips clearing an empty error queue | No measurable gain. The second is kept, since it costs nothing. |
| Sending records from the committer's loop, and acknowledgements from the WAL's thread | Not built. It needs a TLS write that never blocks. |
| Read grants | Not built. They would remove most of the standby's share of a page, but block a takeover when an owner and a gateway fall silent together. |

## Second round

Three runs on an otherwise idle machine, in slices of 2 s. Steal was at most 0.13, except in the third run of the transactions (0.4) and pages (5.7).
`experiments/forwarding_switches.patch` has the prototypes.

### Where the tail comes from

The load is that of the standard move, without a move. "Worst" is the median over 20 s of each second's longest transaction, in ms.

| Variant | Transaction, median | Worst | Worst of a lone 4 KiB sync beside it |
|---|---|---|---|
| Defaults | 2.45, 2.49, 2.49 | 12.9, 8.7, 9.6 | 1.5, 1.8, 1.5 |
| Without the archive | 2.48, 2.47, 2.50 | 8.0, 6.9, 6.9 | 1.0, 1.0, 1.0 |
| On tmpfs, with the archive | 1.98, 2.08, 1.82 | 7.4, 8.3, 6.3 | |

A thread on an idle CPU woke at most 0.2 ms late in a typical second. So **neither the disk nor the hypervisor causes the tail**, which was our guess.
The archive adds about 3 ms. The rest is queueing for CPUs: a transaction visits its loop eight times, and a write costs 165 to 190 µs at this rate.
The loop that also carried the replication link was 69% busy, and the other seven 29 to 42%, because connections are placed by the number of fibers.

`37a19e00` gave links unpinned loops of their own, and put the shared connection below on those loops. **It is reverted.** In three alternating runs,
most slices had a steal of 3 to 12, among them five of the six that measured the tail, so its effect there is unknown. The slices with a steal below 0.8 were slower:

| | Before | With `37a19e00` |
|---|---|---|
| Autocommit writes/s, direct | 125,455; 119,939 | 113,702; 106,629 |
| Pages/s through a gateway | 8,728 | 6,491; 6,265 |
| The standby's CPU time for a page, µs | 301 | 57, 61 |

We suspect that the new loops wait for CPUs which the pinned ones saturate. Placing fewer connections on a link's loop is not tried.

### Forwarded sessions

Thousands a second through a gateway, with the owner's CPU time for each in µs:

| | Autocommit writes | Transactions |
|---|---|---|
| As before | 100, 112, 132 (77, 69, 58) | 34, 38, 40 (230, 208, 198) |
| A session on a saturated loop moves to its account's loop | 102, 98, 119 (76, 77, 65) | 31, 32, 32 (251, 243, 240) |
| It waits for admission | 101, 103, 114 (78, 76, 69) | |
| Both | 106, 105, 129 (74, 74, 61) | 33, 33, 44 (240, 241, 181) |

**Neither is kept.** The earlier prototype gained because the gateway chose the owner's loop. Here each message crosses threads on the owner, and replies
leave in smaller batches, which also cost the gateway up to 25% more.

### Read grants and a shared connection

Pages through a gateway, with 64 connections. CPU times are in µs; the third run had the steal.

| | Pages/s | Owner | Standby | Gateway |
|---|---|---|---|---|
| Parallel confirmation | 7,937; 7,930; 4,542 | 642, 656, 879 | 305, 314, 373 | 970, 964, 1,190 |
| The request is sent before its confirmation | 7,816; 7,996; 3,837 | 713, 698, 948 | 368, 324, 423 | 978, 956, 1,299 |
| On the confirmation lane | 7,939; 8,316; 4,856 | 664, 639, 867 | 193, 169, 237 | 934, 917, 1,122 |
| On one connection for all loops | 7,628; 7,945; 7,673 | 721, 630, 713 | 115, 69, 107 | 850, 845, 867 |
| Read grants | 9,640; 9,001; 9,590 | 590, 695, 640 | 14, 60, 32 | 712, 750, 707 |

For one client on the real network, a page took 8.9, 8.3 and 8.9 ms, with grants 9.0, 9.0 and 8.7, and on MariaDB 7.8, 7.9 and 8.4.

The prototype of grants revokes nothing, so its gain is an upper bound. **Grants are rejected.** They shorten no page, and a safe version would block a takeover whenever an owner and
a gateway fall silent together. It would also have to store each grant: a restarted standby that has forgotten one can be made the owner while the former owner
and that gateway are paused.

The shared connection gives four fifths of the standby's saving without changing the proof. It raised no rate, and was reverted with the replication loops.
At a low rate it adds two wake-ups to each query, and a connection for each gateway and standby. Many quiet gateways gain nothing from it.

### What bounds the targets

| Measure | Now | Of that | Target |
|---|---|---|---|
| Owner's CPU time for a forwarded write | 58-77 µs | 31% the commit, 27% the statement, 6% replication; no function has 3% but the context switch | 35 |
| For a page | 640-720 µs | 40% SQL, which alone exceeds the target; 27% the kernel; 8% TLS | 250 with the standby |
| Lone commit | 0.71-0.77 ms | 0.39-0.47 ms on tmpfs | 0.45 |
| Median commit at 20,000/s | 1.1 ms | 0.62-0.76 ms on tmpfs | 0.6 |

So the median would miss its target even with a sync that takes no time. The shares are from one profile each, on a busy machine.

## Third round

The machine was busy throughout and has no cycle counters, so these are CPU times. Each variant had its own cluster of 60 accounts, and all ran
at the same time on the same CPUs. Two clusters of one build differed by 3% at best, and by 28% at worst. Figures are medians of 4 to 7 slices.

| Attempt | The owner's CPU time, relative to the default | Decision |
|---|---|---|
| `-flto -fno-plt` | Writes 0.99 and 1.06, transactions 1.10 and 1.08, pages 0.96 and 1.02 | No visible gain, and it crashes. CMake now refuses `-flto`. |
| Static jemalloc or RocksDB | Not built: each library has under 2% of the owner's samples, and linking would save only the calls' indirection | |
| `MALLOC_CONF=thp:always,metadata_thp:always` | Writes 0.87 and transactions 0.89 through a gateway; 0.93 and 0.98 directly | Not the default, for [its first touches and idle memory](statement-cost.md). |
| `MADV_COLLAPSE` of each 2 MiB of heap that is three quarters resident | Writes 0.89, transactions 0.92 | Rejected. A call took 1 ms on average and up to 19 ms. Every pass still took 0.1 to 0.5 s. |
| A commit's memtable writes are buffered, so that their index lookups overlap | Writes 1.03 and 1.05, transactions 0.92 and 0.93 | Not kept: it is within the noise, and staging is only 2 to 9% of the samples. |

**Why link-time optimization crashes.** It inlines `PlanCache::get_for_thread` into `open_cached`, which then computes the address of the cache's list once.
If binding continues on a worker thread, that thread's new cache is linked to the event loop's list. This was read from the disassembly, after two
servers had crashed on a worker thread while hashing a key. Without inlining across files the function is called twice, as intended.

**Forwarding after a move is not cheap.** The former owner, which is then the standby, keeps 69% of its CPU time for a write, 63% for a transaction
and 93% for a page (three alternating slices). The clients' sockets stay with it, and 83% of a gateway's samples for pages are the kernel's. Only clients that use a gateway avoid this.

### A page on the real network

One client, on an idle machine with a steal of about 0.5. Each variant had its own cluster, and ran four slices in turn with the others. Ratios are medians over
the slices. There was one such run and no second default cluster, so **differences of about 5% are not established.**

| Variant | Page, ms | Relative to the default | The owner's CPU time | Decision |
|---|---|---|---|---|
| Default | 11.5 | | | |
| MariaDB | 10.5 | 0.91 | | |
| Among loops with equally few fibers, always the same one | 10.6 | 0.93 | 0.87 | Kept, with a random loop for each process instead of the first |
| A connection stays on the acceptor's loop | 10.5 | 0.92 | 0.88 | No better, and it unbalances long connections |
| The request is sent before its confirmation | 11.0 | 0.95 | 1.11 | Not kept, since it adds nothing to the previous variant |
| The last two together | 11.0 | 0.93 | 0.91 | |
| Also, the gateway polls for 200 µs after a reply | 11.3 | 0.95 | | No gain, for 1.24 times its CPU time |
| Also, it polls while the owner works | 10.7 | 0.93 | | No gain, for 3.5 times |

The guess was that the gateway's wake-ups matter most. Warm caches seem to matter more: ties used to rotate, so each page began on cold loops.
The kept change was not timed under saturation.

### The new budget

CPU times are in µs. "Now" is from the idle runs of the second round, and the shares are from one profile each through a gateway.

| Measure | At `fa871b1` | Now | Limit | Target | Bottleneck |
|---|---|---|---|---|---|
| Owner's CPU time for a write | 64-77 | 58-77 | About 25 | 35 | 62% tenantdb's own code, in which no function has over 3%, and 26% the kernel. Cache and TLB misses. |
| For a transaction | 190-320 | 198-230 | 80 | 120 | 29% its three statements, 23% the commit, 6% the WAL's thread |
| Owner and standby for a page | 700-880 | 950-970 | 215 | 250 | The kernel has 40% of the owner and 70% of the standby: each of 12 requests wakes both. |
| Lone commit, ms | 0.83 | 0.71-0.77 | 0.3 | 0.45 | About 11 serial wake-ups |
| Median commit at 20,000/s, ms | 1.0-1.3 | 1.1 | 0.4 | 0.6 | The same; it is 0.62-0.76 without a disk. |
| Page on the real network, relative to MariaDB | 2.0 | 1.05-1.15; about 1.02 in the run above | About 0.8 | 1.0 | The gateway adds two wake-ups to each of 12 round trips, and saves two round trips. |

**All six targets are missed.** The figures of `fa871b1` are from servers with 2 CPUs and the others from servers with 8, whose loops sleep more often.
The best lead is still one loop of the owner for each account's forwarded sessions, chosen by the gateway (165-190 µs for a transaction).

The preferred loop was later timed under saturation: three alternating runs of `bench/run standard --loads transactions pages --seconds 4 --scale 0.2`, with a steal below 0.05 and a compiler
beside the first pair. Without it, transactions ran at 50,000, 47,300 and 51,800 a second and pages at 7,030, 7,040 and 7,270. With it they ran at 44,700, 48,200 and 57,100, and at 6,510, 6,860 and 7,510. That shows no difference.
