# Black-box fault testing

[The method](../docs/fault-testing.md) is in the manual. This entry has the runs and what they found.

## Partitions on one machine

One-way loss needs real packet drops: a TCP proxy can only stall or close. A network namespace per
process would need other addresses and certificates than `cluster up` creates. So each process runs
under its own group ID in one private namespace, and nftables matches the sender by that ID.

## Faults of the test itself

- `ss -p` sometimes listed no socket while other processes were exiting, which gave an empty rule.
- The launcher locks the pid file before it writes it, and a kill during recovery read it empty.
- The first script that restarted machines after a power loss took a zombie for a running server and
  skipped the restart. That run counts only the 32 losses that were followed by a start.

## Runs

| Commit | Faults | Acknowledged writes; moves | Result |
|---|---|---|---|
| `534dcff` | 32 power losses on three machines, most of all three at once; two copies | 157,484; 648 | No violation |
| `4acf83d` | 37 power losses of one machine; one copy | 389,891; 737 | No violation |
| `9061a2f` | 49 power losses of one machine; two copies | 235,317; 1,205 | No violation; longest stall 1.56 s |
| `9061a2f` | 336 kill faults, in which 658 servers were killed; 96 of the faults with one copy | 1,417,141; 9,073 | No violation |
| `9061a2f` | 144 faults of all kinds, with `--max-stall 2` | 1,503,833; 5,491 | No violation; longest stall after a single fault 1.81 s |
| `107aec5` | 160 faults of all kinds, with `--max-stall 2` | Not recorded | No violation |
| `b996223` | 96 faults of all kinds, with `--max-stall 2` | Not recorded | No violation |

A power loss on these virtual machines drops unsynced writes, but tears no 4 KiB block.
Torn writes are covered only by the simulator.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| Writes stalled for the whole fault, 3.0–3.2 s, in 6 of 14 runs of a server that could send but not receive | It removed its standby in etcd and never heard the reply | It reads the directory before a removal |
| One pause of a server stalled writes for 3.0 s, in 1 of 74 | Not found: the logs were deleted by mistake. It predates the fix above, and did not recur in over 40 later pauses. | |
| With 50 moves, snapshots on disk reached 27 MB under a budget of 16 MiB | The first guess was the size estimate, which assumed that unflushed data compresses by half. Correcting it did not help (35 MB). Released snapshots were removed later, in the background. | A new snapshot first waits for those removals |
| A move over a 12 Mbit/s link never finished: after two minutes it had 11 of 17 MiB and retained 371 MiB | The copy filled the link's queue, heartbeats timed out, and the transfer restarted | The bulk lane keeps its queueing delay near 20 ms |

## Slow destinations

Separate virtual machines, one copy. The tenant has 256 connections in an open loop, and 20
neighbouring accounts commit 2,000 times a second. One run each.

| Tenant | Destination | Move | Tenant's rate during it | Its longest wait | Neighbours' p99, during / outside |
|---|---|---|---|---|---|
| 3,000 transactions/s | Link of 12 Mbit/s | 57 s, 79 MB, pause 174 ms | 1,430/s | 0.93 s | 5.8 / 4.5 ms |
| 30,000 autocommit writes/s | Disk of 8 MiB/s | 26 s, 99 MB, pause 16 ms | 7,470/s | 1.54 s | 7.9 / 5.3 ms |

No client saw an error, and the neighbours kept their rate. The tenant's longest waits are much
longer than the pauses; their cause was not traced.

## Failover on separate machines

Three servers on 8-vCPU virtual machines, two copies. The standard server takes 20,000 autocommit
writes/s from 1,024 connections, all through the two other servers. One run each. The machines'
tunnelled network gives a median latency of 10–13 ms even without a fault.

| Fault | Slowest client | Longest wait per second: before; after; while copies are rebuilt |
|---|---|---|
| Power loss, with that machine's etcd member | 1.40 s | 29–56; 15–28; 64–125 ms |
| Pause | 1.52 s | 34–49; 17–76; 66–133 ms |
| Partition | 1.47 s | 36–55; 24–87; 55–131 ms |
| Partition, with that machine's etcd member, on slower machines (median latency 36 ms) | **2.60 s** | 51–148; 123–226 ms throughout |

The servers that take over answer faster at first, because half of the requests lose a hop and none
waits for a standby. Rebuilding then triples the longest waits. Every connection was closed once,
since each had sent a write to the silent owner, and no acknowledged write was lost. In the last
run the takeover came after 1.1 s and the connections were closed after 1.4 s; the rest passed in
reconnecting and catching up on machines that then managed only 17,800 commits/s.

Erasing two disks and restoring two from images 12 s old, on separate machines under the fault
test's workload, lost nothing. The longest stall was 1.23 s, and two copies returned unattended.

## Stricter rules for errors, moves and stalls

The test used to accept any client error, measured stalls only per account, counted a move to the
current owner as completed, would have passed if every move failed, and restarted a process that had
crashed by itself together with the one that it had killed. `availability.py` now holds the rules in
[the manual](../docs/fault-testing.md#checks). A second model, which had not written the change,
compared it with the old test and found it at least as strict. A given seed now picks other targets.

Its first round, on code that had passed hundreds of faults, found two defects. Both are fixed in
`b800ca0`.

| Finding | Cause | Fix |
|---|---|---|
| 14 reads on a partitioned owner failed with error 1030 | After 1 s without a lease, the store reported an error that SQL passed on. The manual says that the gateway holds the command. | It reports "not the owner", and a session does not resume there without a lease |
| All increments of one account waited for over 15 s after a kill, while its inserts went on | A move had carried a transaction whose gateway then died. Each further move gave it a new 5 s to be resumed. | A move carries the remaining time |

Such a transaction then still held its locks for 5 s, so a kill within about 200 ms after a move could
stall other writers of those rows for that long. A shorter timeout would instead roll back the
transaction of a session that is finishing a long read on the former owner, without any fault. The
checker allowed this documented wait for increments only.

### Runs under the stricter rules

Both used `--max-stall 2`, on 18 CPUs at load averages of up to 245.

| Commit | Faults | Acknowledged writes; moves | Result |
|---|---|---|---|
| `8602d3f` with the two fixes | 32 | 192,830; 632 | No violation |
| `b060b41` | 96 | 619,015; 2,194 | **Failed on one stall.** No violation of the other checks. Every other stall after a single fault was at most 1.69 s. |

In the failure, a move's source was paused for 3 s just after its fence. The destination imported a
transaction that no session resumed, and rolled it back 5 s later. All increments of that counter waited
until then, up to 4.99 s, which the checker reports as 2.13 s beyond the end of the fault. Inserts and
reads went on. The likely cause, from the logs and not reproduced: the transaction's first statement had
taken the lock, and its reply never left the source, so the gateway did not know the transaction's
identifier. A test later reproduced that cause, and `5466626` [fixed
it](session-handover.md#carried-transactions-without-a-session) together with the 5 s after a kill. The
checker no longer allows that wait. Two rounds of 10 server faults (seeds 1 and 2, `--max-stall 2`, 506
moves, 217,333 acknowledged writes) then had no violation and a longest stall of 1.33 s.

The simulator passed seeds 1 to 3,000 at `b060b41`.

### The run at `40a5364`

`python3 -m faults DIR --rounds 6 --max-stall 2`, once, at load averages of 18 to 42 on 32 CPUs. That
is the default seed, 1; the seed of the failed run above was not recorded.

| Faults | Acknowledged writes; moves | Result |
|---|---|---|
| 96, in which 117 processes were killed | 662,335; 2,420 | No violation. The longest stall after a single fault was 1.63 s, with a server that received no packets. |

Since the failed run, the checker has lost its allowance of 5 s, and a pause waits until the process
has stopped.

## Error 1213 after a restarted owner's second kill

At `1ded289`, the one-copy fault test failed in `kill_during_recovery`: two commits got error 1213. The owner had
served again twice between its kills, so two failures had interrupted each statement, and a gateway then gives up
by design. The checker allowed that only for two different servers. It now also allows it for an operation during
which a restarted server was killed again. Raising the gateway's bound instead would let a statement that crashes
its owner do so more often.

## Error 1213 in a move just after a link returns

At `c4dc983`, the one-copy network test failed once. About 0.3 s after `cut_link` had ended, the account moved from
`s2` to `s1`. An open transaction of a client of `s0` was then replayed instead of resumed, a reply differed, and the
client got error 1213. No write was lost. [The cause](#the-forced-interleaving) was found last. A first guess was that `s0` still reached `s1` through a relay
or a connection that was backing off, so its session missed the carried transaction. The test is unchanged.

It has not recurred. These attempts, on a busy machine, had no error after a link had returned:

| Workload | Cuts |
|---|---|
| The fault test's network scenarios | 540, with the other network faults |
| Open transactions with named locks, and a move up to 0.6 s after a cut of 1.5 to 2.6 s to the source or the destination | 48 |
| A statement that is sent up to 0.3 s before the end of a cut, and a move up to 0.15 s after it | 52 |
| Six clients of three servers that increment one row, beside 1,847 moves | 418 |

The last had 11 errors 1213 *during* a cut, which the docs allow. Some came 0.3 s after a move: a request was lost on the way to the former owner, whose ping then timed out after 250 ms, so the gateway replayed the transaction.
That fits the failure if both the session's connection and the ping's were still in TCP's backoff. A second ping on a new connection would avoid the replay, but the session would then wait for its own
retransmission, for up to 3.1 s. It was not built.

`c4dc983` still opened streams on connections in backoff, which `84947d7b` ended, and all attempts above ran after that. So both behaviours were compared with one copy: four open transactions
with named locks, a cut of 1.5 to 3.5 s in both directions between the gateway and the source or the destination, a move 0.2 s after it, and a statement 0.1 s later.

| Build | Cuts | With a statement that waited for over 1 s | Errors |
|---|---|---|---|
| With streams on such connections | 28 | 8, for 1.1 to 3.1 s | 0 |
| Without | 28 | 0 | 0 |

So that commit had the wait which the explanation needs, and the present code lacks it. The error itself did not recur, so its cause is likely but not shown.
[The stall after a healed link](bugs/healed_gateway_link_stalls_for_three_seconds.md) is the same backoff, on a stream that is already open.

### The tests' firewall is not the cause

The failed run had [the firewall that cut connections on reused ports](bugs/test_firewall_drops_reused_ports.md). With the test's seed, `cut_link` separates `s0` and `s1`: the gateway and the destination.
That defect could then drop only their replies on connections that `s2` or the CLI had opened, and only until the link returned.

These are runs of the test's own command, on a machine with a load average of 50 to 135. Each has five faults, one of them the cut. None failed.
A counter showed in how many faults the former firewall dropped a packet that the fixed one would have passed.

| Server's code | Source ports | Runs, former firewall | Its faults with such a packet | Runs, fixed firewall |
|---|---|---|---|---|
| `d80b0252` | 600 | 22 | 25 of 110 | 22 |
| 0.4.0 | 600 | 23 | 16 of 115 | 24 |
| 0.4.0 | Default | 10 | 0 of 50 | |
| `c4dc983`, with its own harness | 600 | 20 | 9 of 100 | 19 |
| `c4dc983`, with its own harness | Default | 18 | 0 of 90 | |

Further runs had only cuts: `python3 -m faults DIRECTORY --accounts=4 --copies=1 --fault-seconds=2 --faults=12 --kinds cut_link`, with the default ports.
"Forced" imitates the defect in each cut: it also drops both servers' replies on half of the third server's connections.

| Server's code | Firewall | Cuts | Violations |
|---|---|---|---|
| `c4dc983` | Fixed | 120 | **One error 1213** |
| `c4dc983` | Forced | 108 | One client's timeout after 15 s, across five cuts; not traced |
| 0.4.0 | Forced | 156 | 0 |
| `d80b0252` | Fixed | 192 | 0 |

That error matches the recorded one in every detail. `s0` and `s1` were cut. About 0.35 s after the link had returned, the account moved from `s2` to `s1`. An increment of a client of `s0` was replayed,
`s1` logged `a reply differs`, and no write was lost. **So the firewall is refuted as the explanation**: the error occurs without its defect.

The whole transaction took 112 ms, and its replay failed 61 ms after the switch. So the carried transaction did not expire, which takes 1 s, and no ping that began with the request timed out, which takes 250 ms.

### The forced interleaving

A gateway sends a waiting statement along with its resumption. If the path to the new owner changes before the first reply, as when a returned link replaces a relay, it abandons that stream at once,
and the statement's outcome is unknown. At `c4dc983` the owner then discarded the carried transaction. Its row lock passed to a waiting increment, so the replay's reply differed.
That explains the timing and the log line. The two failed runs kept no trace of the stream, so this first step comes from reading.

`LostReplyTest` forces the rest: a move and a lost reply at each step of a statement.

| Code | Lost before the statement has ended, or in a locking read | Lost after a write |
|---|---|---|
| With the discard of `c4dc983` put back | Error 1213 | Not reached by the test |
| Since `6027dc03`, which compares the transaction's version | Resumed | Error 1213; on real processes with `a reply differs` |
| With [the undo of the write](bugs/lost_write_reply_passes_locks_to_waiters.md) | Resumed | Resumed |

So the lead was right, and later code had only narrowed the window.
