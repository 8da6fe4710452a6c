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

## With witnesses

On an idle machine at `bd46ce2f`, one run of `bench/run failover-kill` with two faults gave a slowest client of 92 and 99 ms. One of `dense-kill` with 25,000
accounts, in which the hypervisor withheld CPUs, gave 296 ms and so missed the 100 ms. On a machine with a load of over 100, at `--scale 0.05`, three pauses gave 427, 435 and 517 ms.
No client saw an error.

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

## Slow disks

An absolute limit would move accounts in circles when all disks are slow, so a server compares its sync time with the
recent peaks of its peers. Peaks, not means, so that a peer that is slow only now and then still counts against a move.
A slow standby stays until its replacement is ready: removing it at once would restore the latency sooner, but with one
copy. A cutover needs a sync on the source within 400 ms, so the slowest owners use a failover instead.

## Mistakes

- The five connections of a probe were first opened 5 ms apart, without a limit. With 403 servers on shared CPUs, the
  handshakes delayed heartbeats, which caused more probes, until they took 60% of all CPU time and thousands of
  accounts failed over. Three saturated servers had not shown it. `84d76f4` bounds them.
- A handler returned `kTimeout`, which its peer took for the expiry of its own deadline, and retried without end. A
  stream now reports that code as `kUnavailable`.
- A snapshot sent zeros after one failed read of a change log. Seed 4688 showed that a transient error could so damage
  the new copy's history. The read is now repeated for a quarter of a second.
