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
