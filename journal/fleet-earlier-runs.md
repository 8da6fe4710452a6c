# Earlier runs of the fleet

These runs had 40 machines of 8 cores, and the first cutover protocol unless they name a later commit.
[Fleet performance](../docs/fleet-performance.md) has the workload and the current figures.

## 403 servers and a million databases

These runs took 60 s each, the first two on `357c24f` with the change of `84d76f4`. The third ran on `bcecffd` with
[a further bound on handshakes](fleet.md#fast-failure-detection-on-403-servers), 45 s after a restart of all servers.

| Moves at a time | 0 | 50 | 400 |
|---|---|---|---|
| Commits/s, of 80,000 offered | 80,009 | 79,997 | 78,450 |
| Commit p50; p99: Zipf traffic | 14-32; 56-110 ms | 18-22; 110-205 ms | 52-56; 839-1,366 ms |
| Commit p50; p99: busy servers | 15-24; 65-126 ms | 10-29; 62-1,646 ms | 23-115; 645-15,553 ms |
| Connect and insert on an idle account, p50, p99 | 43, 206 ms | 44, 221 ms | 186, 1,238 ms |
| Completed moves; per hour | | 4,052; 195,000 | 16,216; 507,000 |
| Failed moves | | 0 | 55 |
| Client stall p50, p99, maximum | | 48, 259, 1,039 ms | 130, 1,170, 3,267 ms |
| The same without a move | 29, 95, 822 ms | 43, 177, 1,332 ms | 108, 959, 1,843 ms |
| The server's write pause p50, p99 | | 5.2, 28 ms | 10, 90 ms |
| Client errors | 0 | 0 | 0 |
| Takeovers; standby removals, with no fault | 0; 3 | 0; 32 | 1,563; 3,871 |
| Median server: CPU, memory, descriptors | 20%, 92 MiB, 256 | 24%, 117 MiB, 412 | 34%, 191 MiB, 796 |
| Busiest etcd member: CPU, memory | 131%, 438 MiB | 231%, 434 MiB | 407%, 636 MiB |

- With 50 moves, the stall's p99 is 1.47 times that of other accounts in the same run, and 2.7 times
  that of the run without moves. An earlier run on other machines, at `b70375e`, had a longer write
  pause (13, 37 ms) but a shorter stall (34, 109 ms) and 370,000 moves an hour.
- **400 moves overload these machines, and the failure detector then reports healthy servers.** Nearly every move
  connects a new pair of servers, and the TLS handshakes delay heartbeats. Of the failed moves, 26 were
  refused because the account had changed its owner, 23 lost their source or destination, and 6 were cancelled after 20 s.
- No generator found a lost or repeated write.
- In a separate run of 40 s, nine history checks kept 108 accounts moving. They found no violation of
  P1 to P5 in 1.6 million operations and 4,481 moves.

### Faults

These two runs, with 50 moves, are of `e0f598d` and `25a3ee9`, whose failure detection was slower. They lost
no write, and dropped 307 and 290 connections. The first had a history check, with no violation in 313,000
operations.

One machine was destroyed, etcd's leader was killed 12 s later, during the rebuild, and 45 s after
the first fault another machine was partitioned for 35 s. The load connected to other machines
(`--avoid-zones`); the history check also had clients and accounts on these two. A dropped connection
reports a commit whose outcome is unknown. A move to or from an unreachable server occupies its mover
for 20 to 30 s, which lowers the rate.

| In the two runs | Destroyed | Partitioned |
|---|---|---|
| Accounts taken over | 2,495; 2,531 | 2,591; 2,582 |
| The last takeover, after the fault began | 1.15; 1.12 s | 1.28; 1.43 s |
| Longest wait of a connected client, for its write | 1.53; 1.42 s | 1.44; 1.60 s |
| Every account has two copies, `rebuild_delay` of 10 s included | ≤ 28; ≤ 32 s | ≤ 27; ≤ 27 s |

The second run had 393 servers, because a machine failed by itself just before it; its accounts were
taken over and copied again. **20 first logins in that run got error 1053**, probably during etcd's
election. Such a login now waits up to 5 s for etcd; the run has not been repeated since. A history check after that run, with a
partition of 15 s and no other load, found no violation in 139,000 operations. The history check's
clients on an unreachable machine wait for as long as the fault lasts, and are not in the table.

After `kill -9` of all 403 servers and a simultaneous start, the last was ready in 12 s. Creating the
accounts took 179 s then, and 240 s for the runs without faults.

## Scaling

Every server owns 100 accounts of two databases, and ten of those accounts get traffic. Each machine
runs `fleet.py` for its own servers. The runs took 15 to 20 s, on commit `e0f598d`.

| Servers (on machines) | 4 (4) | 40 (40) | 400 (40) | 1,000 (40) |
|---|---|---|---|---|
| **64 connections to each server, closed loop** | | | | |
| Commits/s | 52,700 | 348,000 | 1,090,000 | |
| For each machine | 13,200 | 8,700 | 27,300 | |
| Commit p99 | 14 ms | 19 ms | 76 ms | |
| **One move for each server at all times** | | | | |
| Moves per hour | 52,000 | 246,000 | 771,000; 158,000; 281,000 | |
| Client stall p50, p99 | 16, 179 ms | 31, 91 ms | 106-123, 272-416 ms | |
| **10 commits/s at each server** | | | | |
| Median server: CPU | | 6.6% | 9.3% | 5.2% |
| Memory | | 62 MiB | 70 MiB | 64 MiB |
| Descriptors | | 78 | 159 | 131 |
| Busiest etcd member: CPU, memory | | 14%, 93 MiB | 41%, 244 MiB | 76%, 568 MiB |
| One machine's servers paused: accounts taken over | | 100 | 1,000 | 2,500 |
| Time to the last takeover | | 0.91 s | 0.93 s | 1.03 s |
| All ready after `kill -9` and a simultaneous start | | | | 16 s |

- Throughput with 400 servers is that of the 40 machines, which ten servers share with their clients.
- **400 simultaneous moves saturate etcd.** Its leader used five cores, mostly for the reads of
  cutover probes. In the second and third run, on `25a3ee9`, 392 and 261 starts of a move were
  refused as `unavailable` or timed out. In the first, 65 moves hung on a pacing defect that is fixed
  since. No client saw an error. Neither kind of refusal occurred in
  [the later run with 400 moves](#403-servers-and-a-million-databases).
- During the start of 1,000 servers, each etcd member used two to four of its eight cores.

## Moves with a slow etcd

`bench/fleet.py --accounts 120 --databases 1 --rate 200 --connections 120 --moves 60 --seconds 8` ran
on ten servers of one busy machine, whose `directory.endpoints` pointed to a `tenantdb-delay-relay` of
50 ms. The ranges are of three runs.

| Reads for each move | Writes | Moves per hour | Refused starts | Client errors |
|---|---|---|---|---|
| 9.8-10.3 | 3.1 | 42,000-46,000 | 0 | 0 |

With 100 servers, 400 moves at a time and etcd on one CPU, a move took 12 reads and 4 writes, and no
start was refused. etcd's capacity still bounds the rate: its CPU was 91% busy at 460,000 moves an hour.

## The standard move between distant servers

```sh
bench/run move --repeats 1 --moves 14 --round-trip-ms 1
bench/run move --repeats 1 --moves 4 --round-trip-ms 30 --connections 600
```

These ran at commit `7340eae` on one idle virtual machine, with 8 of its 32 CPUs for each server and one
shared disk. A relay adds the round trip between the servers and to etcd; it has no loss and no
congestion window. Clients stay connected to the first server, so each of a transaction's five
requests crosses the link while the account is elsewhere, and each commit waits for a distant standby.

| Round trip: set; measured | 1; 1.24 ms | 30; 30.7 ms |
|---|---|---|
| Moves; client errors | 14; 0 | 4; 0 |
| Client stall p50, maximum | 37, 55 ms | 373, 468 ms |
| Longest transaction in a window without a move: p50, maximum | 17, 35 ms | 194, 434 ms |
| The server's write pause, p50 | 5.7 ms | 65 ms |
| Fence to first write, p50 | 14 ms | 143 ms |
| Duration p50, maximum | 1.2, 1.6 s | 1.9, 2.1 s |
| Bytes copied, p50 | 723 MB | 688 MB |
| The account's transactions/s, of 3,000 offered | 3,000 | 3,002 |
| Its neighbours' commits/s, of 17,000 offered | 17,004 | 17,002 |
| Their p99 during and between moves | 10, 7.6 ms | 45, 41 ms |
| CPUs that the host took away, on average | 0.3 | 1.3 |

The median duration meets its target of 2 s at both distances. **The stall misses its target of 20 ms at
both.** At 30 ms it cannot meet it: the switch takes two round trips, and a remote transaction six.
[The journal](fleet.md#the-standard-move-between-machines) has slower runs between separate
machines, which their tunnels limited.
