# Fast takeover and partial failures

## Problem

A failover took 0.9 to 1.6 s, against targets of 100 ms after a crash and 500 ms after the loss of a machine. With
[reads confirmed](read-confirmation.md), a takeover is safe at any moment, so detection only has to be quick and rarely
wrong. It was wrong in several ways:

| Fault | Behaviour |
|---|---|
| An owner's link flapped | It timed out its standbys while it was cut off, and removed them all when the link returned. |
| One connection was reset | The standby was removed. |
| A gateway was paused or lost | Its sessions kept their locks for 940 s. |
| One keepalive probe was lost | `TCP_USER_TIMEOUT` of 3 s closed the connection. |
| A disk took 400 ms for each sync, or was full | Nothing happened. |

## Detection

| Option | Judgement |
|---|---|
| Shorter timeouts | Makes each of the first two faults more frequent. |
| Take over whenever the link closes | A reset connection would fail over every account. |
| Ask third servers for their view | Needs a membership protocol, and the takeover needs etcd anyway. |
| Read from etcd, then probe the peer on a new connection | Chosen. The read shows that this server's network works. A dead process refuses the probe within a round trip, and a new connection has no retransmission timer to wait for. |

Timeouts count short waits instead of elapsed time, so that a server that was paused does not blame its peer.

## Where the time went

`bench/run failover-kill` and `failover-pause` at 6,000 to 8,000 commits/s, with all processes on one 8-core virtual
machine. These are successive diagnostic runs, not alternating ones.

| Step | Slowest client in each round, ms | Found |
|---|---|---|
| Kill, first version | 192, 197, 207, 631 | The sockets closed 139 to 183 ms after the signal: `do_exit` frees the memory before it closes files. |
| A second process shares the address space | 46, 65, 135, 160, 187 | They close after 5 to 7 ms. In two rounds a probe loop that was already running waited for silence. |
| A closed link triggers a probe at once | 49, 51, 64, 70, 70, 81, 82, 108 | |
| Pause, first version | 563, 565, 577, 1,376 | The takeover came at 300 ms, but gateways were blocked in a 250 ms ping of the old owner. |
| The ping does not block | 330, 347, 360, 362, 399 | |

A thread with a private descriptor table could also report a crash early, but only to peers that connect to it. The
second process needs no protocol, and helps gateways too.

## On separate machines

Three 8-core virtual machines each ran a server and an etcd member, and a fourth the gateway and the clients. One server
owned at least 246 of 250 accounts, at 20,000 autocommit writes/s over 1,024 connections, while four accounts moved
continuously. The load generator found no client error and no lost or repeated write.

| Fault | Rounds | Slowest client: minimum, ms | Median, ms | Maximum, ms | Rounds over the target |
|---|---|---|---|---|---|
| Kill, before `f096124` | 17 | 83 | 107 | 165 | 12 |
| Pause, before it | 17 | 372 | 390 | 413 | 0 |
| Partition, before it | 17 | 367 | 394 | 543 | 1 |
| Kill | 33 | 61 | 77 | 96 | 0 |
| Pause | 33 | 350 | 372 | 516 | 1 |
| Partition | 33 | 354 | 374 | 598 | 2 |
| Power loss, on loop devices | 10 | 385 | 446 | 620 | 1 |

`f096124` removed a read of each record between the verdict and the takeover, which shortened that step from about 20
to 9 ms. The two builds did not alternate, and differ in other commits too. A run between them was discarded because the
server's disk filled, so that its accounts could not return.

Of a kill's wait, about 12 ms are detection, 9 ms the takeover, and 20 ms the wait for replayed transactions. The rounds
over 500 ms are not explained. The machine that lost power never held etcd's leader, whose election would add to the wait.
Between faults, when the server returned and took 246 accounts back twelve at a time, clients waited up to 766 ms; that
is not profiled.

## Long series

Three servers of six threads and a client machine, each with 8 cores, a tunnelled network with round trips of 2 to 20 ms
under load, and 20,000 commits/s. Each round moved 246 accounts back, waited 2 s and failed their server. The control is the
second before each fault. No series had a client error or a lost or repeated write.

| Series | Fault | Rounds | Slowest client: minimum, ms | Median, ms | Maximum, ms | Over the target |
|---|---|---|---|---|---|---|
| Two gateways of two threads, three runs from `f2e45c0` to `1626de1` | Control | 158 | 40 | 192 | 1,550 | |
| | Kill | 54 | 89 | 142 | 557 | 51 |
| | Pause | 53 | 395 | 477 | 1,791 | 23 |
| | Partition | 51 | 377 | 473 | 1,099 | 17 |
| The same at `3703a6a`, with the server's data on a loop device | Control | 18 | 128 | 414 | 2,957 | |
| | Power loss | 10 | 436 | 540 | 2,664 | 6 |
| | Power loss, WAL without `O_DIRECT` | 8 | 427 | 1,052 | 3,324 | 6 |
| One gateway of six threads, `c461d84` | Control | 55 | 37 | 64 | 190 | |
| | Kill | 18 | 73 | 92 | 130 | 6 |
| | Pause | 17 | 391 | 425 | 461 | 0 |
| | Partition | 17 | 395 | 415 | 502 | 1 |
| | Partition with etcd's leader | 3 | 541 | 635 | 755 | 3 |

The last series ended when the server's disk reached its reserve, and power losses were not repeated with its gateway.
After its last partition of etcd's leader had healed, one client waited 1.49 s; that is not explained.

- **Recovering sessions formed a convoy.** Trace points in the gateway put the first outliers after the takeover: sessions
  of the busiest account took up to 290 ms to resume, since each passed two mutexes in turn. With one reader and a broadcast
  (`cebb3f0`), the slowest took 84 ms.
- **Small gateways overloaded two loops.** The first guess for the slow control windows was the hypervisor's steal time, but
  probes on the standbys saw no pause of a CPU or a sync over 30 ms. Two of the server's loops were 80% busy and three idle, because
  loop i of every gateway used loop i of the server. Open-loop clients then built a backlog. `c461d84` gives each gateway a
  random offset; its gain alone was not measured. One gateway still uses only as many loops as it has threads.
- **etcd's read left the path.** A refusal right after a heartbeat needs none, and for a silent peer it counts toward the timeout.

On one 32-core machine, `bench/run failover-kill --cpus 6 --faults 10 --seconds 1` ran alternately before and after the first
and the third change together. The gain is small, since wake-ups are cheap there:

| Commit | Median of each run, ms | Maximum of each run, ms |
|---|---|---|
| `b09e72d` | 62; 60; 68 | 69; 70; 82 |
| `f2e45c0` | 61; 55; 60 | 72; 67; 77 |

On one 8-core machine at `1626de1` with `--scale 0.3 --cpus 2 --faults 50`, pauses took 317 to 357 ms and partitions 321 to 349 ms.

## Packet loss and saturation

`bench/run packet-loss --scale 0.1` drops 5% of all packets, with 25 accounts at 2,000 commits/s.

| Probe | Duration | Client errors | Failovers | Times that a link's standbys were removed | Time with one copy |
|---|---|---|---|---|---|
| One connection | 1 min | 0 | 0 | 2, both for an unanswered probe | 0.48% |
| Five connections | 10 min | 0 | 0 | 7, all for a record unacknowledged for 1 s | 0.37% |
| Five, 30 ms apart and limited for the process | 10 min | 0 | 0 | 9, seven of them for that reason | 0.46% |

Those removals probably follow repeated retransmission timeouts of the link's own connection, during which commits do
wait. The slowest commit took 5.1 s in the second run and 8.0 s in the third.

`bench/run saturation --scale 0.4 --seconds 1800` ran a closed loop on 100 accounts beside a busy process for each CPU and
two synchronous bulk writers. It had no client error, failover or removed standby, and the slowest commit took 332 ms.

Later, the same ran on 250 accounts at 24,000 commits/s, shortly after `f2e45c0`, with none of those either and a slowest commit
of 284 ms. Two further runs of 10 minutes with packet loss had no client error or failover. The first, beside a soak, removed 89
standbys and had one copy for 0.41% of the time; the second, at `1626de1`, removed 59 and had 0.46%. These count accounts,
not links. Their slowest commits took 9.4 and 7.8 s.

## Slow disks

An absolute limit would move accounts in circles when all disks are slow, so a server compares its sync time with the
recent peaks of its peers. Peaks, not means, so that a peer that is slow only now and then still counts against a move.
A slow standby stays until its replacement is ready: removing it at once would restore the latency sooner, but with one
copy. A cutover needs a sync on the source within 400 ms, so the slowest owners use a failover instead.

## Mistakes

- The five connections of a probe were first opened 5 ms apart, without a limit. With 403 servers on shared CPUs, the
  handshakes delayed heartbeats, which caused more probes, until they took 60% of all CPU time and thousands of
  accounts failed over. Three saturated servers had not shown it. `84d76f4` bounds them.
- A probe counted as refused when etcd timed out on the peer's address, or when this server reset the control connection that
  the probe shared. Either meant an immediate takeover. Both were found by reading the code, and have no directed test.
- A handler returned `kTimeout`, which its peer took for the expiry of its own deadline, and retried without end. A
  stream now reports that code as `kUnavailable`.
- A snapshot sent zeros after one failed read of a change log. Seed 4688 showed that a transient error could so damage
  the new copy's history. The read is now repeated for a quarter of a second.
