# The targets, met and missed

Of the 19 targets, **3 are met, 5 are partly met and 11 are missed**. *Partly met* means that a main part holds; a missed target may still meet a minor one.
[Performance](../docs/performance.md) defines the terms, and has each part's runs and steal.

Each row has the latest figure, or the median of its runs. Only `b1cb0657` and `0b3298d3` are recent. `3ef429e5` and `8418d401` precede most bug fixes since 0.4.0, and `f84bafc3`, `417a8ea9` and `c3ae6f88` precede 0.4.0.

| | Target | Verdict | Figure, commit and source | What stands in the way |
|---|---|---|---|---|
| T1 | A move's stall: ≤ 1.25× that without a move, p99 ≤ 10 ms | **Missed** | Median 11 ms and 1.3×, worst 173 ms in 24 moves ([`b1cb0657`][recent]). Over 201 moves with steal, p99 5.9 s; 1.7× beside busy processes ([`3ef429e5`][tables]). Medians of 2 to 17 s on the real network, all with steal ([`8418d401`](time-tables.md#the-real-network)). | The median stall without a move is already 8 ms. The server is two-thirds busy and a connection has 10.7 ms for each transaction, so [a shortage of CPU time becomes a backlog](cpu-shortage.md#what-stands-in-the-way). |
| T2 | A move: 0.6 s, 70% of the disk or 80% of the link, 1.5 CPU-s/GB, 1.2× the tables | **Missed** | 1.07 s, 23% of the disk, 5.2 CPU-s/GB. The bytes hold at 1.12×, without archive traffic ([`b1cb0657`][recent]). 64% of the link ([`8418d401`](time-tables.md#verdicts)). | The phases run in turn, and only one sends tables. [TCP and encryption alone](time-tables.md#verdicts) need 1.9 CPU-s/GB. |
| T3 | Autocommit writes and transactions: 10× and 6× MariaDB, ≤ 35 and 120 µs | **Missed** | 3.8× and 2.5×, without a gateway ([`f84bafc3`][release]). 78 and 312 µs ([`b1cb0657`][recent]). | [The profile is flat](request-cpu.md#the-profile). With no cost in SQL, transactions and the engine, 50 and 190 µs would remain. |
| T4 | Commit: median ≤ 0.6 ms, p99 ≤ 2 ms; p99 ≤ 5 ms at 80,000/s | **Missed** | Median 1.14 ms. The p99 was under 2 ms in two runs, and 185 ms in the third ([`b1cb0657`][recent]). 1.3 s at 80,000/s ([`f84bafc3`][release]). | [About 11 serial wake-ups](request-path.md#the-new-budget): the median is 0.62 to 0.76 ms without a disk. 80,000/s was 87% of that commit's capacity. |
| T5 | A page through a gateway: ≤ 1.0× MariaDB's time, ≤ 250 µs | **Missed** | On the real network 1.06× for one client, and 1.7× and 1,574 µs for 64 ([`f84bafc3`][release]) | [Each of 12 requests](request-path.md#the-new-budget) wakes the gateway, the owner and the standby. SQL alone exceeds 250 µs. |
| T6 | Tail replay faster than the source's peak | Met | 227,000 commits/s against 95,000 ([`f84bafc3`](figures-0.4.0.md#moves)) | |
| T7 | Neighbours' p99 ≤ 2× during 50 moves or beside an abusive tenant | **Missed** | 2.3× during 50 moves; 0.9 to 7.6× beside eight kinds of tenant, of which two hold ([`f84bafc3`][failures], one run each) | Copies share the CPUs and the disk. The worst tenant's inserts share the WAL and its checkpoints, and [only large commits are limited](abusive-tenant.md#changes). These runs were not profiled. |
| T8 | Restart of a dense server in 1 s, and in 3 s with 25,000 accounts | Met | 0.58 and 0.48 s ([`f84bafc3`][busy]); 1.9 s ([`c3ae6f88`](figures-before-0.4.0.md#density), one run) | |
| T9 | A dense server: idle at ≤ 60 MiB and 2%; a wave with ≤ 100 syncs, and MariaDB's CPU time and latency | Partly met | The syncs (under 5) and the latency hold. 169 MiB, 2.0 to 2.4%, and 1.4× MariaDB's CPU time miss ([`f84bafc3`][busy]). | [Each idle copy](idle-accounts.md#memory) keeps a controller and a feed, 15 kB against a budget of 3. A wave's time goes to [connections, statements and sends](shared-checkpoint.md#figures). |
| T10 | 400 servers, a million accounts, 400 moves at once, no false takeover; a small, fast etcd | Partly met | 402 servers and 1,007,550 accounts ran. 38 false takeovers; etcd restarted in 50 s or more, against 15 ([`0b3298d3`][fleet], one run). On [earlier commits](../docs/fleet-performance.md#etcd), etcd's size holds, and its and the gateways' idle CPU time miss. | [A machine that is short of CPU time](fleet-archive.md#failures) stays so, probably through its peers' reconnections; no run had dedicated CPUs. etcd's restart grows with its records, and a gateway's cost with its servers' heartbeats. |
| T11 | Drain of 2 GB: ≤ 4 s, stall ≤ 30 ms | **Missed** | 8.7 s; stalls of 26, 76 and 26 ms ([`f84bafc3`](figures-0.4.0.md#moves)). 7.8 to 9.3 s [during the speed work](time-tables.md#verdicts). | Probably [the drained server's discards](copy-phases.md#what-stands-in-the-way) on the shared disk. Pacing them was not tried. |
| T12 | A small write beside its account's heavy loads: p99 ≤ 50 ms, no error | **Missed** | No error. The worst stall was 1,100 ms in moves, with steal, and 115 ms without moves ([`f84bafc3`][failures], one run). | Not traced. [The suspect](staged-transactions.md#open-findings) is the new owner's first read of a 60 MB row. |
| T13 | Cutover: median ≤ 1 ms plus half a round trip | **Missed** | 1.3 ms ([`b1cb0657`][recent]); 4.6 ms on the real network, with steal ([`8418d401`](../docs/performance.md#targets)) | Not traced. It is [one message](one-message-handover.md#measurements), and took 0.8 to 1.1 ms at 15% of the load. |
| T14 | Longest wait: ≤ 100 ms after a process dies, ≤ 500 ms after a machine is lost; a slow standby for ≤ 3 s | Partly met | A frozen standard server (471 ms) and a slow standby (2.3 s) hold. A kill misses with 110 ms, or 183 ms for a dense server ([`f84bafc3`][failures]). A lost machine of the fleet misses with up to 2.0 s ([`0b3298d3`][fleet]). | [The gateway's loops are busy](dense-failover.md#the-longest-wait) while its sessions look for the new owner. The fleet's waits were not traced. |
| T15 | At 150% of capacity: goodput ≥ 90%, normal within 2 s, no role change | Partly met | Normal within 1.25 s, with no role change. The goodput misses, with 60 to 72% ([`f84bafc3`, `417a8ea9`](figures-0.4.0.md#after-the-last-fix)). | [A refusal costs 15 to 25% of a page](overload.md#the-load-generators-start), which explains half of the loss. The rest is not explained. |
| T16 | Live import and rollback: pause ≤ 250 ms, no lost write | Met | 55 to 69 ms, and none lost ([`417a8ea9`](figures-0.4.0.md#after-the-last-fix)). The import has gained checks since, and has [known issues](../docs/known-issues.md#imports). | |
| T17 | Archived within 10 s, for ≤ 5% of the throughput | Partly met | The lag holds, at 2.7 s. The cost misses, at 5.8% ([`f84bafc3`][failures]). In the fleet the lag reached 37 s while a machine was starved ([`0b3298d3`](../docs/fleet-performance.md#the-archive)). | [Compression and the archiver](archive.md#cost) share the server's CPUs, and in the benchmark its disk. |
| T18 | Untuned statements: ≤ 0.5× MariaDB's time, none over 3×; first page ≤ 1× | **Missed** | 0.77×; one statement at 16×; first page 1.0 and 1.6× ([`f84bafc3`][busy]) | [Adding a `VIRTUAL` column copies the table](query-planner.md#what-stays-slower), and bulk writes spend half their time on key locks and the write set. The first page was not traced. |
| T19 | In the fleet: each job ≤ 2× its limit; no error, false takeover or pause over 2 s | **Missed** | Small moves 6×, large moves 5×, the drain 3.5×. No client error, but 375 false takeovers and a wait of 5.8 s ([`0b3298d3`][fleet], one run). | [A small move's round trips and the drained machine's CPU](drain-requests.md#what-stands-in-the-way-of-t19). The last large moves waited for a starved machine. |

[recent]: cost-of-fixes.md#all-changes-since-040-b1cb0657-against-c7f2cd31
[tables]: time-tables.md#after-the-speed-work-3ef429e5
[release]: figures-0.4.0.md#commits-and-pages
[failures]: figures-0.4.0.md#failures-isolation-and-features
[busy]: figures-0.4.0.md#beside-other-work
[fleet]: fleet-archive.md
