# The cost of idle accounts

## Problem

With 27,500 idle copies a server used 7% of a CPU, took 4 s to start, and had never been timed in an orderly stop.
All figures without another source are from one such server on 8 CPUs, at load averages of 100 to 150 on 32 CPUs.

## The archiver

Every 2 s it hashed all copies to notice a change of role, and then visited each owned account three times.

**Invariant.** An owned account is *active* from any change of its copy's progress, and from one refresh interval before its next update, until the archive
has all its applied commits. Cycles visit only active accounts. For the others, the archive had every commit when the list of changes was last read.

| Option | Verdict |
|---|---|
| Visit only open copies | Accounts now stay open for a day, and that list lags by 4 s |
| Make the visit cheaper | Still one cache miss or more for each account |
| An observer on each owned copy, and a counter of role changes in the store | Chosen. A commit pays one load of a flag that is nearly always set. |

The bulk loops fell from 5.9% of a CPU to 1.0%. What remains visits all copies every 30 to 60 s: the checkpoint's test for work, the archiver's refresh, and the expiry of drops.

## The orderly stop

A flush of one small copy opens RocksDB for writing and syncs several files. On the busy disk, 32 at a time flushed 300 to 400 copies a second.
So 5,000 copies took 17 to over 30 s, and 27,500 would have taken over a minute, during which accounts with one copy are down. `cluster down` kills a server after 30 s, and systemd after 120 s.

The stop now flushes for 15 s, and then writes an ordinary shared checkpoint. With a limit of 20 s, it took 21.7 s in one run and over 30 s in another, beside a second server's stop.
Replacing the syncs by a shared `syncfs` was not tried: it would wait for all unrelated data on the file system.

## The start

Of 4.3 s, the store took 0.4 s. The records were read 127 at a time, one request after the other, and etcd spent about 100 µs on each key of such a transaction. Sorting them copied each
record's list of servers in every comparison, for 0.2 s. The reads now overlap while etcd is fast, and the sort keys are computed once.

In three alternating runs, a restart after `kill -9` took 2.97 to 3.03 s before and 2.18 to 2.69 s after these two changes.

Starting from the copies' labels, without these reads, was rejected. Reading every record is what detects a directory that is older than the disk.

## Memory

A heap profile with 5,000 copies showed 74 MB, or 15 kB for each, beside 36 MiB of resident program and libraries.

| Part | kB for each copy |
|---|---|
| The controller, of which `RoleMachine` is 2.6 and `RoleExecutor` 1.7 | 6.1 |
| The feed, its tracker and its stream, on the owner | 5.0 |
| The store's copy | 1.8 |
| The route and the label's record | 1.6 |

Six of these objects hold the account's record by value, at 440 bytes. Sharing it, and allocating the state of moves and commands on demand, might save a third.
60 MiB would leave 3 kB for each copy, which needs idle accounts without a controller or a feed. Neither is built.

Three later changes, measured on a busy machine with 5,000 copies:

| Finding | Change | Gain |
|---|---|---|
| After a start, the archiver opened each account that had committed in the last seconds before the stop, 200 to 1,500 of them. The collector of pending spaces then examined them, and they stayed open for a day. | A reader of history or files is no use of a copy. The evictor closes such a copy after 100 ms, or at its first scan after the reader has ended. | No copy is open 2 s after the start; 150 kB for each |
| The start's 40 to 70 MiB of freed pages stayed resident for the 25 s of the trimmer's samples | A process that has used under 5% of a CPU for 5 s keeps only 4 MiB of free pages | The same figure, 15 s sooner |
| Each controller embedded an owner's `ReplicaSet`, and that a witness's tracker | Both are allocated on demand | 6,047 bytes to under 5,120 |

With all copies closed, the server settles at 107 to 113 MiB, of which 38 are the program and its libraries, and 62 live heap. In one run of `bench/run density`, where the archiver opens and closes accounts
after the start, it had 152 MiB after 15 s. So the 60 MiB stay **missed**.
Idle CPU time was 1.3 to 2.8%, half of it in the thread that exchanges heartbeats, 25 times a second in each direction.

A last pack at the stop was rejected: the stop would wait for the archive, and a crash or the daily check would still open the accounts.
The first version closed nothing, because becoming the owner counted as a use.

## `status` with many servers

The command opens up to 256 TLS connections at once, and its own handshakes count against their timeout of 1.5 s. With 100 healthy servers, and the command at nice 5 on a CPU with two
busy processes, it showed 20 as unresponsive in one of three runs. In a fleet of over 16 servers it now repeats each failed call, 16 at a time.
At nice 8 beside three busy processes, three alternating runs showed 60 to 77 servers as unresponsive before, and none after. No automated test covers this.

## On an idle machine

[The earlier figures](figures-before-0.4.0.md#density) include these runs. There was no run of an earlier commit beside them, so they show no gain by themselves.
During the run with 25,000 accounts, the hypervisor withheld 78 CPU-seconds in 292 s; in the others 2 to 4.

| Miss | What is known |
|---|---|
| 381 MiB after a start, instead of the 130 MiB with all copies closed | Probably the archiver: it publishes its positions every 30 s but not at a stop, and opens each account that has committed since. The benchmark loads its data just before the stop. Since fixed; see [Memory](#memory). |
| 296 ms with 25,000 accounts, against 92 and 99 ms for the standard server | See [the longest wait](dense-failover.md#the-longest-wait). |
| Goodput | The three runs served 2,590, 2,690 and 3,020 timely pages a second, against capacities of 3,660, 3,740 and 2,500. So the capacity's 5 s sample is itself unreliable. In a profile on a busy machine, accepts, handshakes and closes took about an eighth of the CPU, so refusals explain little of the loss. [Overload](overload.md) has the later analysis. |

With `dense-kill-contended --idle-accounts 25000 --cpus 2 --scale 0.1` on the busy machine, one run had no abort, error or false takeover, a longest wait of 234 ms, and a restart of 3.7 s.

etcd's restart is unchanged. [The fleet's entry](fleet.md#a-million-accounts) has its figures.
