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

## After, on `0ffc2a4c`

1,006,800 accounts on other machines of the same kind. **etcd had `GOGC=500` and a batch interval of 10 ms, which the run before lacked.** The hosts withheld 12 to 17% of
the median machine's CPU time, and 45 to 64% of up to four server machines' in each scenario, against eight of all machines before. The scenarios ran in the order of the columns.

| | No move | 1,883 moves of 3 kB, 50 at a time | 48 moves of 624 MB at once | Drain of 10 servers | 3,643 small moves, 400 at a time | Machine cut off |
|---|---|---|---|---|---|---|
| Total; limit | | 0.38 s a move; 0.05 | 138 s; 16 | 106 s; 5.8 | 2.1 s a move; 0.05 | 1.4 s with a client, 44 s without; 0.5 |
| Move started, s | | 0.09, 0.20, 4.2 | 0.11, 0.26, 0.45 | 16, 25, 36 | 0.53, 1.8, 18 | |
| Snapshot sent, s | | none | 11, 39, 138 | | none | |
| Fence, s | | 0.36, 0.79, 19 | 11, 39, 138 | | 1.9, 5.8, 33 | |
| Move or takeover completed, s | | 0.38, 0.84, 19 | 11, 39, 138 | 16, 25, 40 (29,015) | 2.1, 6.1, 33 | 6.6, 23, 44 (26,220) |
| The same for accounts with a recorded writer, s | | | | | | 0.8, 1.2, 1.4 (69) |
| Server empty, s | | | | 42, 52, 106 (72,298 copies) | | |
| Server's write pause: p50, p99, ms | | 6, 47 | 7, 44 | | 14, 136 | |
| Connected client's write: p50, p99, longest, ms | 16, 180, 860 | 23, 150, 1,223 | 19, 180, 1,752 | 23, 215, 7,966 | 38, 430, 2,355 | 32, 300, 34,875 |
| Stall: p50, p90, ms | | 42, 104 | 86, 320 | | 147, 420 | |
| The same on accounts that stay | 30, 76 | 36, 80 | 53, 140 | 38, 120 | 110, 280 | 49, 130 |
| Load generators' longest wait, with queueing, s | 1.7 | 2.6 | 5.1 | 17 | 14 | 12; two of six gave no report |
| First logins: p50; error 1053 | 0.09 s; 0 | 0.09 s; 0 | 0.11 s; 0 | 0.30 s; 0 | 0.43 s; 0 | 0.26 s; 1 of 7,605 |
| Takeovers from live servers; removals of their standby copies | 19; 1,614 | 869; 5,406 | 19,301; 28,072 | 30,984; 70,260 | 2,563; 19,066 | 10,191; 44,476 |
| Median server machine, %: user, kernel, I/O wait, idle, steal | 18, 26, 2, 39, 13 | 23, 29, 2, 32, 14 | 24, 31, 3, 29, 12 | 26, 27, 2, 27, 16 | 32, 29, 2, 16, 17 | 28, 28, 2, 21, 17 |
| Its MB/s sent; written; disk busy | 1.8; 13; 38% | 2.3; 13; 42% | 16; 32; 47% | 3.2; 16; 41% | 3.5; 12; 51% | 3.6; 13; 48% |
| Busiest etcd member's cores; puts/s | 1.5; 440 | 1.8; 1,200 | 2.0; 4,000 | 2.6; 11,800 | 2.9; 2,700 | 2.8; 12,500 |

Machine and etcd rows, and the takeovers from live servers, cover 22, 32, 55, 60, 32 and 40 s. The drain's limit is counted as before, although idle accounts are no longer limited
to 500 moves a second. The workload sent 68, 2 and 450 further moves to a former owner, which refused them. One move failed with 50 at a time, and 17 with 400, where 12 more calls
timed out or found the server unavailable. Two writes that began 18 s before the drain waited 19 and 22 s, and 16 logins of its load generators timed out.

**No acknowledged row was lost, of 2.5 million, and no read was stale.** The check could read all accounts only after the partition had ended and three deadlocked servers had been restarted.
Two accounts did not serve while their owner was cut off, since it had removed their standby as slow at the moment of the fault.

### What the code explains

| Difference | Before | After | Explained by |
|---|---|---|---|
| etcd requests for a creation | 11 | 5 | The code |
| Candidates removed in the drain; failed etcd requests; elections | 32,000; 17,600; 3 | 4,344; 3,577; 0 | The drain's limit on outstanding moves, and etcd's settings |
| First logins refused: no move; drain; loss | 7%; 87%; 69% | 0; 0; 1 login | Mostly the code, since they queued before even while etcd had CPU time to spare. etcd's settings and less steal at the gateways also help. |
| etcd requests a second without a move | 2,200 | 1,400 | Fewer idle reads, but also fewer false takeovers |
| Median small move | 1.1 s | 0.38 s | Fewer requests and a faster etcd; the shares are unknown |
| Last takeover after the loss | 7.0 s | 44 s | The code: idle accounts now wait 3 s and are paced. Those with a client took at most 1.4 s. |
| Median large move | 33 s | 11 s | **Probably the steal.** At equal steal the durations overlap; see below. |
| Drain: median server; last | 58 s; 75 s | 42 s; 106 s | Unknown. Two other machines collapsed during this drain, and none during the one before. Its 711,000 puts, against 410,000, include the reactions to that. |
| Connected clients' latency, and false takeovers | | | Not comparable: they follow the steal of the worst machines. |

| Steal at the worse end of a large move | Up to 10% | 11 to 25% | 26 to 42% | 50 to 65% |
|---|---|---|---|---|
| Before, s | 4 (at 2%) | 6 to 26 | 27 to 57 (at 30%) | 74 to 130 |
| After, s | 6 to 11 | 6 to 21 | 11 to 52 | 138 (one move) |

### T19 is missed

Small moves take 8 times their limit, large moves 9 times, and the drain 18 times (7 times for the median server). After the loss, writers of the lost machine waited up to 2.0 s, against T14's 0.5 s;
the partition itself took 0.6 s to apply. There were false takeovers in every scenario, client errors, and pauses over 2 s. T10's 400 moves ran, with false takeovers. These stand in the way:

- **A machine that runs short of CPU time collapses.** 94% of the drain's false takeovers came from two machines, and 90% of the large moves' from one. For 20 s each had 46 to 57% steal
  and 2 to 3% idle time, and it refused 10,000 to 22,000 connections as "timed out behind other TLS handshakes". Its blocking threads, which run the handshakes, took 1.1 to 2.1 of its servers' 4 cores.
  So its peers' reconnections probably prolong the shortage. The 3 s of extra delay for idle accounts do not cover such an episode, which costs up to 18,600 owners and 38,000 standbys.
- **Three servers [deadlocked](bugs/witness_review_deadlocks_server.md).** `WitnessService::review_witnesses` holds a thread mutex while `CopyTable::find` suspends on a task mutex, and the next task of that thread then blocks on the first.
  Stack traces show the bulk thread and the event loop waiting for that mutex, and in the one that was inspected, the bulk thread as its owner. The code is older than `f6c4969b`, whose run did not show it. Such a server still takes accounts over,
  which then do not serve. That caused most waits of 30 s and more, and most client errors, in the last two columns.
- **The last ones wait for a starved machine.** The last large move had the collapsed machine as its destination, and only its last 28 s sent the snapshot that was installed. The last drained server held
  one copy for its last 54 s: the standby of a 624 MB account, whose new owner had 49% steal and lost its first candidate.
- **A small move is slow even between healthy machines**: 0.27 s at the median with under 10% steal at both ends. The median machine's ten control threads take 0.9 cores, and its time in the kernel exceeds that in programs.
  Where a move waits was not traced. The busiest etcd member used 1.8 cores.
- **Removed copies stay.** Servers that were starved when they lost a role kept the copy: about 3,500 surplus standbys after the creation, and 60,000 at the end. One server also kept 57 former owners, which `status` reported
  as not serving for minutes, while the real owner of the one that was checked served it. The run before ended with no surplus. The cause was not traced.

No run on machines with dedicated CPUs exists, so the share of the test bed in all of these is unknown.

### etcd's settings

The settings alternated by rolling restarts during the creation, which saturates etcd. Each row but the last covers only 7 to 34 s. The leader changed with the restarts, and so did its steal.

| Settings, in the order of the runs | Accounts/s | CPU time of the three members for an account, ms | Leader's steal |
|---|---|---|---|
| Neither | 1,444 | 6.1 | 4% |
| Batch interval of 10 ms | 874 | 8.2 | 22% |
| Both | 1,881 | 4.0 | 23% |
| Neither | 1,103 | 8.3 | 9% |
| Batch interval of 10 ms | 985 | 7.6 | 20% |
| Both | 1,624 | 4.3 | 7% |
| `GOGC=500` | 1,160 | 6.0 | 21% |
| Both, for 6 minutes from the 390,000th account | 1,335 | 5.6 | 18% |

Both together gained in each round, and neither clearly gained alone, so `packaging/etcd.env` has both. A member used 6.9 to 8.1 GiB after the creation and 9.3 to 9.8 GiB at the end,
against 3.3 to 4.1 GiB in [an earlier run](fleet.md#a-million-accounts) without them. Their effect on a restart and on an idle etcd was not measured.
