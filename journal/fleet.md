# A fleet of 400 servers and a million databases

[Fleet performance](../docs/fleet-performance.md) has the current figures.

## Setup of the first runs

`bench/fleet.py` on virtual machines: 34 with 4 cores and 12 servers each (one event loop, a 64 MiB
block cache, the machine as the zone), three with 4 cores for etcd, and one with 8 cores for all
clients. Traffic between machines went through user-space tunnels, which took up to half a core on
each. There were two copies of everything. 2,040 accounts of 10 databases took Zipf traffic over
6,000 connections, and 97,960 idle accounts had 10 databases with one row each. The binary was that
of commit `b9f7e7d`. Each column is one run.

## Without faults

| | 20,400 databases, 50 moves | 1,000,000 databases, no moves | 1,000,000 databases, 50 moves |
|---|---|---|---|
| Commits/s, of 20,000 offered | 19,994 | 19,768 | 18,738 |
| Client errors; lost or repeated writes | 0; 0 | 0; 0 | 0; 0 |
| Commit p50, p99 | 68 ms, 994 ms | 84 ms, 1.4 s | 123 ms, 7.0 s |
| Completed moves; per hour | 5,714; 273,000 | | 6,885; 205,000 |
| Write pause p50, p99, maximum | 17, 94, 407 ms | | 25, 132, 542 ms |
| Median server: CPU, memory, descriptors | 9.5%, 68 MiB, 282 | 7.9%, 57 MiB, 136 | 10.7%, 78 MiB, 270 |
| Busiest etcd member: CPU, memory | 136%, 313 MiB | 27%, 510 MiB | 154%, 562 MiB |

- The 408 empty servers were ready about 6 s after a simultaneous start. Creating the idle accounts
  took 460 s, with etcd's machines the busiest. Its database then had 85 MB.
- A server's cost hardly depends on its idle databases: fifty times as many changed little.
- The moved accounts are small, so moves per hour measure the protocol and not the copy.
- The commit latency is bad, and not explained. It is as bad without moves, and no server exceeded
  17% of a core. The one client machine and its tunnel are suspects; no run separated them from the
  servers. The write pause is the servers' own measure, not a client's.

## Losing a machine: etcd collapsed

Under 10,000 commits/s and 50 moves, one machine with 12 servers was destroyed, and 10 s later
etcd's leader was killed. **The fleet did not recover.** etcd stopped answering in time within
seconds of the first fault, and was still saturated three minutes later. The logs of the first 80 s
show no failover, so the lost machine's accounts stayed down. The run ended without its final check
of the data.

Each remaining member had logged over 20,000 abandoned TLS handshakes. About 6,000 accounts needed a
CAS at once; requests then exceeded their 500 ms timeout; each timeout closed its connection, and
each resend opened another. The handshakes alone kept etcd too slow to answer, so the overload
sustained itself. A single client ([directory-client.md](directory-client.md)) could not show this.

Now a timeout cancels only its HTTP/2 stream, and a process makes one handshake at a time with each
member, which it completes even if the request has expired. With that, the count of abandoned
handshakes stopped rising under the overload below.

## Starting everything at once: etcd collapsed again

All servers were then killed and started together with the new client. None of those sampled was
ready after two minutes. Every server reads and confirms about 490 records, 200,000 in all, and etcd
stayed saturated with requests that had already timed out. Resending large reads less often, with a
timeout of 120 s instead of 10 s for the initial listing, made no visible difference within a minute
and was not kept.

Starting one machine every 2 s was still too fast: the first 24 servers became ready, and no other
had by 80 s.

The cause is the same in both cases: fixed short timeouts and resends multiply the load exactly when
etcd is slow. The client needs admission control that all of a process's requests share: a window of
outstanding requests and a resend delay that follow the measured latency, with cutovers and
failovers served first.

## Admission control, and fewer requests

etcd's cost is mostly for each request, about 1 ms of CPU time on these machines, and little for each
key. Reading the code showed that a lost machine causes far more reads than writes: gateways poll a
silent owner's records every 50 ms, waiting sessions every 40 ms, and each failed link looks up its
address. A server whose request had timed out also declared itself isolated, which made all of its
gateways poll: a slow etcd received more requests.

| Change | Requests of one process |
|---|---|
| All reads of single keys share one request | 1 outstanding, from 32 |
| A transaction is filled by its real number of keys, after a yield that lets simultaneous callers join | Up to 127 records in each, from 25 |
| Window, resend delay and timeouts follow the latency; urgent writes skip the window | 1 ordinary request outstanding above 40 ms |
| A starting server reads each record once, and confirms those it owns first, sorted by peer | Half the keys read |

Only answers count as samples of the latency. Counting timeouts, as TCP does, would lengthen the
delays during an election, when a cutover needs the quick resend. So that a latency above the timeout
can be seen at all, one attempt for each member waits beyond its caller's deadline.

The changes went in together, so **their separate gains are not known**. On 40 machines of 4 cores
with ten servers each, and etcd on 8 cores instead of 4, which also helped:

| | Before | After |
|---|---|---|
| Simultaneous start, 100,000 accounts | None ready in 120 s | All serving within 15 s |
| One machine destroyed | No failover in 80 s | 2,477 takeovers within 1.5 s; two copies within 31 s |

Not built: nested etcd transactions, so that one conflict does not fail a whole batch, and explicit
pacing of rebuilds. With one request at a time from each process, the rebuild of 5,000 copies raised
etcd's leader to three cores for a few seconds.

## The commit latency was the test bed's

There is no histogram of commit latency inside the servers, so the suspects were removed one by one.
All runs have 20,000 commits/s of Zipf traffic and a million databases.

| Client machines | Server machines | Heartbeat | Moves | Commit p50, p99 |
|---|---|---|---|---|
| 1 | 4 cores, 12 servers | 50 ms | 0 | 84 ms, 1.4 s |
| 8 | 4 cores, 10 servers | 50 ms | 0 | 7-10 ms, 140-190 ms |
| 1 | 4 cores, 12 servers | 50 ms | 50 | 123 ms, 7.0 s |
| 8 | 4 cores, 10 servers | 50 ms | 50 | 23 ms, 512 ms |
| 8 | 8 cores, 10 servers, and 60,000 further commits/s | 100 ms | 50 | 14 ms, 54 ms |

The single client machine explains a factor of ten. In the fourth row a server machine was 9% idle
with a load of 10: the tunnel took 1.2 cores for 24,000 packets/s, and the kernel much of the rest. No
server exceeded 20% of a core, which had hidden this. In the last row two things changed at once.

Most packets were heartbeats, and the control loop had used 75% of a server's CPU time. Moves add links
and route watches between arbitrary servers. Leases and timeouts count from the last heartbeat, so
sending half as many delays no failover; it reduces the tolerated delay of an answer from 550 to
500 ms. An idle server fell from 6.3% to 4.0% of a core, on machines of different sizes.

## Transfers that slept for minutes

With 400 simultaneous moves and no fault, 65 made no progress for 20 s. They named the same few
servers, which copied no snapshot from some moment on. The first guess was a leaked transfer slot.
The cause, found by reading, is the pacing: a sample that holds only a small file and a slow WAL sync
sets the rate to bytes per second, and the next chunk then reserves minutes of a schedule that all
transfers share. The rate now stays above 8 MiB/s. In two further runs no move hung.

## Cutover probes saturate etcd

Those two runs moved fewer accounts, 158,000 and 281,000 an hour against 771,000. etcd's leader served
5,000 requests/s, of which only 160 were writes. The likely cycle: a probe reads the directory, a slow
read makes the predicted pause too long, and the source probes again after 5 ms. The merged reads also
count against the window, so at a window of 1 they starve ordinary writes, and starts of moves fail.
The binary and the placement differed from the first run too, so the comparison is not clean.

One busy machine reproduces the refusals with ten servers, 60 moves at a time, and 50 ms added to each
etcd request by the [delay relay](#distant-servers). Each run took 8 s.

| Build | Reads for each move | Moves per hour | Failed starts | Client stall p50, ms |
|---|---|---|---|---|
| Before, three runs | 36-41 | 15,000-20,000 | 20-33 | 110-149 |
| Urgent requests are outside the window, two runs | 19 | 31,000-33,000 | 0 | 201-203 |
| Also slow probes are further apart, three runs | 9.8-10.3 | 42,000-46,000 | 0 | 143-169 |

The first change ends the starvation. It also halves the reads, presumably because more moves then
share each merged read. The stall rose a little, with twice as many switches in the same time.

The interval between probes is six times the lesser of the last two latencies, less the link's round
trips. A multiple of the last latency alone was rejected unmeasured: one probe behind a backlog would
delay every standard move, and so would each probe on a long link.

**A saturated etcd gained nothing.** With 100 servers, 400 moves and etcd on one CPU, neither build
refused a start. Reads fell only from 12.9 to 11.9 for each move, the rate from 522,000 to 458,000 an
hour, and the median move rose from 213 to 469 ms. That is one run each, with Python clients that may
have been a limit too. The calls for each move, before merging, are now spread evenly (60 servers):

| Caller | Calls for each move |
|---|---|
| Probes | 3.1 |
| Checks of the record before an attach, a new copy and a promotion | 1.35 each |
| The destination's registration; other addresses | 1.0; 0.9 |
| The list of peers | 0.7 |
| Writes | 3.7 |

The three checks are safety rules, so they stay. 400 servers on separate machines were not run again.

## Other findings

- Eight simultaneous `account list` commands kept three cores of each etcd member busy for 8 s. etcd
  3.4 walks its index to the end of the range for every page. With pages of 25,000 instead of 1,000,
  listing 100,000 accounts takes 0.5-0.75 s instead of 1.6-2.2, and 0.23-0.32 s of etcd's CPU time
  instead of 1.7-2.1 (three alternating runs). The term is still quadratic, but 25 times smaller.
- One busy server had a p99 of 99 and 302 ms where the other two had 34 to 75 ms. It was not examined.
- In the second fault run, 20 first logins failed because their directory read did. The likely moment
  is the election, which can outlast the read's 500 ms timeout; the lookup is now repeated for
  5 s. A longer wait would let unknown logins fill the connection limit during an outage.
- Moving one account 200 times between machines does not work: at 70 MB/s its history grows faster
  than the moves finish, to 1 GB after 12 moves. Hence the rounds in the table below.
- The guests' kernel has no `netem`, so no round trip below the tunnel's 2 ms could be set up.

## The standard move between machines

`bench/remote_move.py`, since removed, ran on the first of three 8-core machines, on commit `e0f598d`,
with `--connections 600` for the longer round trip. Each round moves a new account ten times, and the
account's history grows meanwhile. Clients stay connected to the first server, so each statement
crosses the network while the account is elsewhere. Other benchmarks used etcd's machines meanwhile.

| Round trip between servers; to etcd | 2 ms; 2.5 ms | 32 ms; 17 ms |
|---|---|---|
| Moves; client errors | 80; 0 | 70; 0 |
| Client stall p50, p90, maximum | 186, 374, 582 ms | 644, 822, 973 ms |
| Longest wait in a window without a move, p50 | 80 ms | 429 ms |
| The server's write pause, p50 | 15 ms | 71 ms |
| Duration p50; bytes copied | 6.2 s; 445 MB | 6.4 s; 562 MB |
| The account's transactions/s, of 3,000 offered | 780 | 2,920 |
| Its neighbours' commits/s, of 17,000 offered | 17,000 | 14,900 |

The last five rows are medians over the rounds. **The targets of 20 ms and 2 s were missed there**, and
the standard load was not reached. The copy saturates the tunnel that the statements share. The
test bed has no round trip of 1 ms.

## Distant servers

`bench/delay_relay.cpp` replaces that test bed. It holds each byte for half the round trip, counted from
the kernel's receive timestamp. On an idle machine, a Python echo measures 1.2 ms for 1 and 30.6-30.9 for
30, and one connection carries 1.5 GB/s. It has no loss and no TCP congestion window, so a real path
may be slower. The delay applies from the start: the bulk lane remembers its least round trip, and
would take a later rise for a queue. **A real route change of over 20 ms would do the same**, and shrink
the window to 16 KiB until the connection closes after an idle minute. That is not fixed.

At 30 ms, the standard move took 2.6 s, of which 2.0 s sent 690 MB. Two limits explain that rate: four
streams with 4 MiB of credit each, and a drained stream after every 16 MiB, for its sync. The credit now
also covers the measured bytes in transit, and a sync overlaps with the next batch. The changes went in
together. With light neighbours and two moves of 665 MB each:

| | Sending, ms | Move, ms |
|---|---|---|
| Before | 1,751 | 2,346 |
| After | 812 | 1,397 |

Under the standard load, four moves took 2.57 s at the median before and 1.94 s at `7340eae`, which has
other changes too. Their median stall was 422 and 373 ms.

A fixed credit of 16 MiB was rejected: it would buffer 384 MiB for six transfers on a short link too.
About eight round trips precede the copy, and five follow it until the fence. They were left alone.

## Drain

The drains of 10.4 and 11.1 s had four transfers in one case and a busy host in the other. Single runs
of `bench/run drain` with the current defaults, on a machine that was idle but whose host was not:

| Build | Duration, s | Stolen CPUs | Snapshot, send, install, ms | Longest stall; p99, ms |
|---|---|---|---|---|
| `906881a` | 5.2 | Not recorded | 57, 114, 27 | 30; 16 |
| The same | 7.9 | 1.6 | 81, 225, 30 | 66; 18 |
| `30cba07` | 9.0 | Not recorded | 90, 254, 34 | 53; 21 |
| `828b6df` | 7.4 | 0.06 | 54, 244, 28 | 24; 16 |
| `54493a4`: no wait for removals | 6.0 | 0.03 | 36, 195, 24 | 25; 17 |
| The same without pacing | 6.3 | 3.4 | 78, 127, 53 | 97; 30 |

The guess was that files and syncs limit the drain. They do not: the profile of the copying threads is
flat, and the spread is in the send time, which the pacing sets. Each of the two remaining servers sends
and receives 2.1 GB through one pacer. The roofline is 4.2 GB at the disk's 1.3-1.7 GB/s, or about 3 s.

One fixed cost did matter. To keep the pinned-bytes budget, each snapshot first waited for the server's
whole removal queue: 49 ms on average and up to 218 in the third row, and by estimate over a minute
after a 30 GB account has left. Released snapshots now count against the budget until they are gone.

## Fast failure detection on 403 servers

At `357c24f` the fleet collapsed while its accounts were being created. The rate fell from 190 to 70
accounts a second, the machines spent 61% of their CPU time in libcrypto, and one machine logged 147 lost
peers and 112 takeovers in 80 s. Each heartbeat that was 90 ms late opened five TLS connections, whose
handshakes ran on the control loops of both servers and delayed further heartbeats. The simulator charges
no CPU time for a handshake, so it could not show this.

`84d76f4` ends a probe at a heartbeat and gives each process a budget for handshakes. All 100,750 accounts
were then created in 240 s with no lost peer. With 50 moves, the few lost peers came in two bursts 30 s
apart, on many machines at once; the cause was not found.

With 400 moves the feedback returned. A process saw up to 49 abandoned handshakes a second, five times
the probes' budget. A link with no heartbeat for 500 ms reset its connections, even during their handshakes.
Now only a link that has had a heartbeat does, and the budget is 4 handshakes a second instead of 10. The two
changes were measured together and on a newer commit, in one run each:

| 400 moves | Takeovers | Standby removals | Failed moves | Client errors | Commit p99 |
|---|---|---|---|---|---|
| Before | 13,540 | 22,585 | 517 | 4, and two of eight generators could not connect | 3.6-6.7 s |
| After | 1,563 | 3,871 | 55 | 0 | 0.8-1.4 s |

No server had failed, so the remaining takeovers are still wrong. Handshakes outside the control loop, or
TLS session resumption, were the next things to try. [The first has since been done](bugs/handshakes_cause_false_takeovers.md).

## A million accounts

**Questions that need separate machines.** One machine runs about 120 servers before their heartbeats alone use its CPUs, and then measures itself.
Do 400 servers with 2,500 accounts each run 400 moves at once without a false takeover? What do `status`, a drain, the balancer's plan and the loss of a
machine take at that size, and what do etcd and the gateways use while idle?

**Size.** With ten servers on one machine, a server took 80 to 120 MiB, 150 descriptors and under 100 MB of disk, and 4.6% of a CPU while idle. The last run with 400 moves took 34% of a CPU for each.
So ten servers, a gateway, the clients and the tunnel need a machine of 8 cores; with fewer, a false takeover could be the test bed's.

[Fleet performance](../docs/fleet-performance.md) has the figures of the run. Its servers lacked [the rejection of a former owner's feed](bugs/former_owner_keeps_its_role.md), which it led to.

### What the run changed

| Observation | Change | Effect |
|---|---|---|
| Each creation sent a range request for which etcd visits 4,096 keys | One key is read first | 4,278 range requests for 4,000 creations before, about 40 a second at 1,000 creations a second after |
| 252,000 standby removals slowed creations from 1,100 to 450 a second | [Idle accounts keep a slow standby](slow-standbys.md#idle-accounts) | 1,100 to 1,400 a second until the millionth. Silent machines still lose their standbys. |
| `rebalance` and `top` missed 140 and 127 of 400 healthy servers: parsing 2 MB from each delayed the handshakes | Every read-only call to all servers is repeated, as that of `status` was | None missed. They hold all 2 million copies in memory. |
| 37 accounts had two servers in the owner's role | [The feed is rejected](bugs/former_owner_keeps_its_role.md) | Reproduced and fixed in the simulator only |

While it created accounts, etcd's leader allocated 950 MB/s and collected garbage five times a second. `--backend-batch-interval=10ms` raised the rate from 780-950 to 1,120 a second, but
the restart also spread the reads over two members, so its own gain is unknown. `GOGC=400` as well gave 930 to 1,430 a second, for 8 GiB of memory. Neither is shipped, and both were removed before the measurements.

### Missed targets

| Target | Figure | Bottleneck | Tried |
|---|---|---|---|
| No false takeover with 400 moves | 18,040 accounts in 60 s | The hosts withheld 36 to 71% of the CPU time of the machines that lost nearly all of them. Their loops stopped for up to 818 ms, with 62 ms of CPU time, against a lease of 300 ms. Takeovers also occurred without load. Starved standbys took 55 accounts from healthy owners. | With a lease of 2 s: 384 and 4,760, again on machines with a steal of 57 to 77%, and worse latency. Few of those followed a silent peer. The rule that decided is unknown, since the logs were not kept. |
| etcd restarts in 15 s | 87-90 s for a million real accounts; 113-167 s and 154-167 CPU-s for 2.5 million synthetic ones | etcd 3.4 builds its index of all revisions twice, 34 to 44 s each in the fleet. An account has four keys. | `GOGC=400`: 125 CPU-s. etcd 3.5.16: 74-77 CPU-s, and 60 with `GOGC=400`. By proportion, one key for each account would still take 30 s with 3.4, so the stored format was left alone. |
| etcd idles at 1 CPU | The leader at 183% with 400 servers, a minute after its restart; 267% in a sample with 112 writes a second. With no accounts, 41%. | A server sends 1.8 reads a second, of 13 keys each, and most go to the leader. The followers' 50% with few requests is probably garbage collection over the index. 1,000 servers would send 2.5 times as many. | With 450,000 accounts, `GOGC=400`, the shorter batch interval and reads spread over the members, each took 56 to 71%. Spreading idle reads on purpose is not built. |
| Gateways idle at 2% | 0.4% without sessions; 2.7% with 10 idle sessions; 20-23% with 400 | Five heartbeats a second from the owner and the standby of each account with a session | Nothing. Slower heartbeats for idle sessions need a message that restores the rate at the next statement, or a partition would be noticed late. |

### Open leads

- In the drain of a whole machine, its servers took 1,143 accounts from healthy ones, 712 of them from a machine that was empty and so received many. They are probably hand-overs that timed out and were taken back.
- 11 first logins got error 1053, "The directory of logins is unreachable", while etcd or a gateway's directory server was overloaded or cut off.
- `status` fails while 400 servers read their records. Its message was not kept.
- In the simulator, whose directory timeout does not follow the latency, no takeover completes once each request takes 150 ms.
