# Where the fleet's time goes

## The question

With 400 servers and a million accounts under load, where does the time of small moves, 50 large moves, the drain of ten
servers and the loss of a machine go, and how far is each from its limit (T19)? One machine runs about 120 servers before
their heartbeats use its CPUs, and cannot show etcd's load or the number of peers at that size. The run is made before
the speed work on moves, and again after it.

## Method

- 49 virtual machines of 8 cores: 40 with ten servers, 2 with one busy server, 3 for etcd 3.4, and 4 with a gateway and clients.
  Two copies, the machine as the zone, no archive. User-space tunnels connect them with a round trip of 2 to 3 ms.
- Load: 20,000 commits/s by Zipf's law through the gateways, 20,000 at each busy server, 1,608 recorded writers, and 160 to 200
  **first logins** a second, to random idle accounts. A **stall** is the longest wait of a client that writes every 10 ms during a move.
- The workload and the analysis are those of the independent check of `c7f2cd31`. Each figure is one run. Triples are half, 90% and last.
- **Limits.** Small move: 13 round trips and 5 syncs in sequence. Large moves: 624 MB each, the tables and their history, since
  there is no archive; the fastest took 4 s, and the busiest destination receives about four. Drain: a server's moves at the documented 500 a second.

## Before, on `f6c4969b`

1,012,000 accounts and the packaged etcd settings. **The hosts withheld 16% of the median machine's CPU time, and 50 to 70% of eight machines',**
among them one of etcd and two of the clients. The run on `c7f2cd31` had 2% and 406,000 accounts, so the two are not comparable.

| | No move | 331 moves of 3 kB, 50 at a time | 49 moves of 624 MB at once | Drain of 10 servers | Machine cut off |
|---|---|---|---|---|---|
| Total; limit | | 1.1 s a move; 0.05 | 130 s; 16 | 75 s; 5.9 | 7.0 s; 0.5 |
| Move started, s | | 0.24, 0.92, 5.0 | 0.26, 0.52, 0.60 | 9.7, 27, 38 | |
| Snapshot sent, s | | none | 27, 89, 130 | | |
| Fence, s | | 1.0, 3.7, 20 | 33, 91, 130 | | |
| Move or takeover completed, s | | 1.1, 3.8, 20 | 33, 91, 130 | 11, 30, 55 (29,474) | 2.6, 5.3, 7.0 (31,290) |
| Server empty, s | | | | 58, 69, 75 (68,600 copies) | |
| Server's write pause: p50, p99, ms | | 5, 75 | 6, 27 | | |
| Connected client's write: p50, p99, longest, ms | 54, 360, 5,330 | 54, 430, 1,375 | 54, 300, under 1,000 | 45, 430, 1,127 | 32, 360, 3,966 |
| Stall: p50, p90, ms, with failed logins | | 140, 3,900 | 240, 5,000 | | |
| The same on accounts that stay | 74, 170 | 98, 260 | 82, 180 | 58, 190 | 49, 170 |
| First logins: p50; error 1053 | 1.0 s; 7% | 3.4 s; 33% | 0.5 s; 6% | 5 s; 87% | 5 s; 69% |
| Takeovers from live servers; standby removals | 914; 4,915 | 8,892; 21,106 | 7,321; 15,238 | 0; 9,452 | not separated; 36,614 |
| Median server machine, %: user, kernel, I/O wait, idle, steal | 15, 23, 2, 44, 17 | 16, 24, 2, 42, 15 | 14, 22, 1, 45, 17 | 17, 25, 2, 37, 17 | 19, 27, 2, 32, 16 |
| Its MB/s sent; written; disk busy | 1.4; 9; 36% | 1.7; 9; 38% | 7; 15; 23% | 1.9; 9; 36% | 2.3; 10; 45% |
| Busiest etcd member's cores; puts/s | 3.4; 1,400 | 3.8; 2,600 | 2.8; not kept | 3.8; 5,400 | 3.6; 8,600 |

The machines mostly waited, for these reasons:

- **etcd costs 0.6 to 0.8 ms of CPU time for each request**, almost whatever its keys, and one member gets up to 96% of them. With 400 servers, each
  server's own batching merges little. A creation took 11 requests, so 500 accounts a second saturated it.
- **Reactions to starved machines were most of etcd's writes.** Each freeze of such a machine cost hundreds of idle accounts their owner or standby:
  300 to 500 takeovers and 600 removals a second, for minutes. In 13 minutes of creation, 98% of 36,000 removals were for being "slower than the other peers".
- **The drain repeated its work.** Up to 35,000 candidates were outstanding at once, and 32,000 were removed and named again. That gave 14 puts for each
  owner, 17,600 failed requests and three elections. The drained machine was 46% idle.
- **The last large moves had a starved machine at one end**, and their rate fell far more than its CPU time: 4 s at a steal of 2%, 8 to 26 s at 20%, 27 to 57 s
  at 30%, and 74 to 130 s at 50 to 65%. Sending took all of that; the snapshot and its installation took 74 and 20 ms.
- First logins queued in the gateways, behind eight lookups at a time, even while etcd had CPU time to spare.

No acknowledged row was lost, of 2.3 million. One account needed `account recover`, which reported no loss: its standby had been removed for
a delay of 31 ms, 0.4 s before its owner was cut off. A restart of all etcd members took 93 to 107 s, and no account committed alone in the samples after it.

### etcd's garbage collection

etcd's leader allocated 725 MB/s and collected five times a second while accounts were created. With `GOGC=500` and
`--backend-batch-interval=10ms`, creation rose from 450 to 1,050 accounts a second, and fell to 830 by the 600,000th. A member then used
5.3 to 7.1 GiB with a million accounts. A drain of another machine with those settings took 14 to 16 s for nine servers and 36 s for the
tenth, but at a lower steal and without the gateways' Zipf traffic, so it does not show their gain.
