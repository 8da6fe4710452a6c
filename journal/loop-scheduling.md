# The order of a busy loop's work

## Problem

At `f901cce`, a commit cost 84 µs of CPU on the large machine, transactions were 18% slower than in 0.1.0, and
80,000 commits/s were not sustained. [Earlier profiles](steady-state.md) were flat, so no function was worth tuning.

## Where the time went

One profile of 5 s on the large machine, on a busy host, with an early form of the first two changes below:

| Share of the owner's 8 CPUs, saturated | Autocommit | Transactions |
|---|---|---|
| `send`, with delivery on loopback | 19% | 27% |
| Of that, interrupts that wake the client's halted CPUs: at most | 8% | 14% |
| `recv` | 3% | 5% |
| Protocol, session and metering | 4% | 8% |
| Lexer, catalog, locks and row changes | 14% | 20% |
| Row reads, about half of them in RocksDB | 6% | 4% |
| Sequencing and staging | 9% | 7% |
| Applying | 5% | 3% |
| Link fibers and the loop itself | 7% | 7% |
| Flushes and compactions | 11% | 4% |
| The WAL's thread | 2% | 2% |
| **Idle** | 11% | 2% |

The machines have no performance counters, so three indirect observations guided the work:

1. **The link's loop had no idle time while the others had 7 to 15%.** An acknowledgement passed four fibers on two
   loops, and each waited for a whole iteration.
2. **300 instructions had 36% of the loops' samples**, two thirds of those in tenantdb's code. Nearly all of the
   first 75 were the first access to an object of a session or an account, at 0.15 to 0.5% each.
3. **A sync costs far more than its thread's share of the profile.** With 3 CPUs, the WAL's thread had 7% of the
   samples, but a quarter as many syncs gave 23% more commits. Interrupts, kernel workers and context switches
   appear in the loops' samples, or not at all.

## Roofline

In that profile, `send` and `recv` take 15 µs for a statement, which limits 8 CPUs to 530,000 statements/s. With the
wake-ups of clients on the same machine, they take 24 µs, for 330,000/s. The disk allows
[950,000 commits/s](commit-path-speed.md#roofline). Neither the load generator, whose CPUs were 45 to 75% idle, nor the
standby, at a quarter of the owner's CPU time, is the limit.

Ten times MariaDB is about 227,000/s, or 35 µs for a commit. That leaves 11 µs for SQL, the commit, replication and
checkpoints, which together take about four times as long. **No change below comes near it.**

## Method

Each variant, selected by a temporary switch, was a cluster of its own on the same CPUs. `SIGSTOP` and `SIGCONT` gave their load generators 250 ms
in turn, so that all met the same noise of the host. Two clusters of one build differed by up to 6%, so smaller
differences are not established. *Small* is an 8-CPU
virtual machine with 3 CPUs for the owner and 3/8 of the standard server.

The first comparisons were wrong by up to 25%, because each cluster was in another phase of its checkpoints. They
showed 20% for admission on autocommit, which later runs did not. The next section has checkpoints off unless it says otherwise.

## Changes

**On the large machine**, with two copies, added one at a time: thousand operations/s in three rounds of 1.5 s.
Steal was under 0.01. Most steps are within the noise; the first four together gave 9%.

| Added | Autocommit | Transactions | The owner's wake-ups for each |
|---|---|---|---|
| Nothing | 105, 99, 115 | 30.8, 32.3, 29.6 | 0.111; 0.37 |
| A link runs on its connection's loop | 94, 100, 121 | 29.1, 29.9, 29.3 | 0.108; 0.38 |
| Link fibers run between bursts | 97, 113, 124 | 29.8, 32.7, 30.7 | 0.082; 0.35 |
| Sync spacing, and a time limit for bursts | 98, 108, 118 | 33.1, 32.0, 31.1 | 0.063; 0.21 |
| Admission: open transactions go first | 110, 115, 120 | 33.2, 33.5, 34.2 | 0.055; 0.18 |
| Shedding (not kept) | 106, 112, 119 | 33.3, 34.9, 32.1 | 0.062; 0.18 |
| Prefetch of memtable slots (not kept) | 110, 114, 117 | 33.7, 29.9, 34.6 | 0.057; 0.18 |
| Huge pages (not kept) | 115, 119, 124 | 29.2, 31.1, 31.3 | 0.057; 0.19 |

At 80,000/s, in runs of 2.5 s, the p99 was 4.1, 5.6 and 3.9 ms with nothing, 5.4, 3.2 and 3.1 with all but shedding and huge
pages, and 3.4, 5.0 and 5.6 with shedding too. The loops were 15% idle, about what checkpoints need. So that rate has no margin.
With checkpoints, `bench/run standard` gave 130,000 and 138,000 writes/s, and 41,100 and 43,800 transactions/s, for the seventh row.

**On small machines**, each against the same build without it. Each figure is one machine's ratio of the medians of two
or three rounds. A sync's fixed cost matters more with fewer CPUs.

| Change | Autocommit | Transactions |
|---|---|---|
| A link runs on its connection's loop | −7%, −2% | 0%, −1% |
| Link fibers run between bursts | +18%, +18%, +11% | −5% |
| Sync spacing | +23% | +12% |
| Admission | −2%, +10% | +13%, +23% |
| Of that, sorting by account | +8%, +9% | +3%, +2% |
| `971b9ed` against the start, two clusters each | +26% | +21% |

That last comparison gave +40% for one database, and −3% for one row. Two earlier ones, with shedding, gave only +9 and +13%
for autocommit, and +6 and +9% for transactions.

**The link's loop** is for low load. At 1,000 writes/s, the owner's wake-ups for each fell from 8.3 to 6.8, and the
median from 1.14 to 0.93 ms. **Its priority** costs the standby two to three times the wake-ups at saturation, because batches are smaller.

**Sync spacing.** The first version waited 1 ms if every entry came from a loop with 24 ready fibers, and gained 13
to 27% for autocommit. A wait in proportion to the backlog added 4 to 7%. It uses the mean over the entries, so that one
loop that is briefly idle does not end it. With 41 connections, it changed nothing. The owner's wake-ups fell from 0.30
to 0.12 for an autocommit write, and from 0.82 to 0.31 for a transaction. **Below saturation they did not fall.**
Below SQL, where a fiber needs less than the assumed 30 µs, the spacing took one database from 87,000–96,000 to
74,000–81,000 commits/s. It is now also limited to a quarter of the time since the loop was idle; that machine then gave
72,000–89,000, and another rose from 61,000–68,000 to 94,000–98,000.

**Admission.** Batches of 24 fibers were best. With 10, the additional sends to the standby and wake-ups of clients cost
5 to 12%; with 48, locality was lost. Admission for sessions that a gateway forwards gained nothing, and was not kept.

**Bursts.** Ending them after 300 µs took the p99 at 20,000/s from 5.0 and 6.7 ms to 3.7 and 3.8, and cost 10% at
saturation. So the limit grows with the backlog.

## Not kept

| Attempt | Result | Why not |
|---|---|---|
| Profile-guided and link-time optimization | The loops' CPU time fell by 2 to 11% on four machines. | Two builds of about 35 CPU-minutes and a training run. Inlining could also keep a thread-local address across a request's change of thread. |
| Transparent huge pages for the heap | 0 to 4% on two small machines; 6 to 9% less CPU time on the large one | Idle memory and long page faults, as [before](steady-state.md#not-kept) |
| Polling for 100 µs before a loop sleeps | A third fewer wake-ups at 7,500/s, for 57% more CPU time; the median fell by 0 to 14% | It gains nothing where CPU time is the limit. |
| Bursts of 128; twice as much of a stack prefetched | No gain | |
| Shedding connections from a loop with less idle time than the others (`c1afe18`) | Idle shares became even. One pair had a p99 of 53 ms against 846, but 16 further pairs with checkpoints favoured neither. | No gain |
| Prefetch of a commit's memtable slots (`a93b89c`) | +4%, +2% and −2% for autocommit | No gain |
| A flush adds the rows that it writes to the row cache | Large machine: 122,000 and 125,000 writes/s against 130,000 and 138,000. Small ones: no change, also with twice the cache. | No gain |
| io_uring | Not built | System call entries and descriptor lookups are under 3% of the samples. The rest of `send` is TCP's own work. |

What remains: without the preemption ticker's 1,000 wake-ups a second, small machines were 3 to 8% faster. Busy loops
could advance the tick themselves. Rows that miss the row cache take 7% in the steady state, a quarter of it in partitioned filters.

## The cost of surviving a failover

With receipts, the replay journal, reply traces and auto-increment reservations all switched off, two small machines
committed 2 and 3% more autocommit writes, and 7 and 12% more transactions. So **the target of 5% is met for autocommit and
missed for transactions.** In a profile, reservations are 1.3% plus their commits, and the journal and traces 1.6%.
Runs this short overstate the former, since each of the tables takes its first reservations within them.

The cost is kept. Without these, a failover gives [every connection with work in progress](session-recovery.md#problem) an error that
PHP applications do not retry. Limiting receipts to forwarded sessions would not do: sessions on the owner outlive a pause or a partition.

## Final runs

Commit `971b9ed` with one copy, on 4 CPUs of three small machines.

| | A | B | C |
|---|---|---|---|
| Highest steal | 0.4 | 0.37 | 0.12 |
| p99 at 2,500/s, ms | 5.39 | 1.55 | 1.85 |
| At 5,000/s | 6.08 | 3.06 | 2.25 |
| At 10,000/s | 7.22 | 5.42 | 2.12 |
| At 20,000/s | 10.6 | 6.63 | 12.7 |
| At 30,000/s | 1,035 | 16.6 | 33.8 |
| At 40,000/s | 3,410 | 81.4 | 2,048 |
| Autocommit writes/s | 30,839 | 41,580 | 45,591 |
| The faster MariaDB's | 9,282 | 11,898 | 13,547 |
| Transactions/s | 10,094 | 16,517 | 17,212 |
| The faster MariaDB's | 4,334 | 5,279 | 5,945 |
| Restart, ms | 2,139; 2,350; 2,557 | 1,005; 1,159; 1,204 | 924; 1,181; 1,273 |
| One database below SQL, thousand commits/s | 89, 78, 72 | 93, 92, 96 | 94, 98, 96 |
| Its replay | 154, 186, 217 | 136, 214, 182 | 128, 151, 189 |

**Restart.** Scanning 300 MB of WAL takes 0.3 s, and redo under 2 CPU-seconds. The rest of a long stall is the clients'
backlog, which grows while the cold server commits less than their 20,000/s. So recovery itself was not changed. Alternating on
A and C, the start of this work gave 5,694, 5,194, 2,354 and 2,354 ms, and `c1afe18` gave 1,476, 1,441, 1,717 and 885.
That commit also lacks read-ahead into the row cache; the runs do not separate the two causes.
