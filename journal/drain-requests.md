# What moves and drains ask of etcd

## Problem

In the fleet of 402 servers, draining ten dense servers took 38 s against a limit of 4.3, and a small move 0.59 s against 0.05.
etcd costs 0.6 to 0.8 ms of CPU time for each request there, almost whatever its keys. `bench/drain.py` counts the requests on one machine.

A drain started 16 moves every 32 ms for eight destinations, so each destination wrote about two records at a time, and nothing slowed the drain when etcd fell behind.
Transactions filled only once etcd was saturated. In a later fleet run, 30,000 candidates were outstanding at once, and 20,000 were removed without an error and named again.
They had probably waited 10 s for their attachment, which read etcd twice while it held one of 32 slots of the scheduler.

| For each | Before: record writes, puts, deletes, reads | After |
|---|---|---|
| Owned account in a drain | 4, 5, 1, up to 4 | 3, 4, 1, 0 |
| Standby in a drain | 2, 3, 1, up to 4 | 2, 3, 1, 0 |
| Move to the standby | 2, 2, 0, 2 | 2, 2, 0, 2 at once |
| Small move to a third server; in sequence until it completes | 4, 5, 1, 6; 3 writes and 6 reads | 4, 5, 1, 2 or 3; 3 writes and 1 or 2 reads |

These come from the code, and omit the reads of a new link. `drain_test.cpp` asserts the writes and the reads of account records.

## Invariants

| Change | What must hold | Why it does |
|---|---|---|
| A new candidate reads no record | No server follows, or creates a copy for, a record older than one that it has known | A running controller compares with its own record. A finished one raises `forgotten_revision` to every revision that the process has seen, and earlier processes wrote before this one's incarnation key. Any record up to those revisions is still read, and so is one of another generation. |
| The standby's process is a condition of its publication | No copy is published by what a replaced process has acknowledged | The write compares the incarnation key with the link's. The earlier read left a gap before the write. |
| The write that stores a hand-over names the next candidate | Commits depend on a third copy only after the directory has accepted a write | They do not wait for a candidate, and its promotion follows that write. |
| Writes of idle accounts wait up to 25 ms | No commit waits for such a write | Takeovers, removals and confirmations are never deferred, and they and the writes of accounts in use come first. |

No stored format and no message changes.

## Each step's gain

**The times are from a loaded machine**, with a load average of 90 to 100 at the end of the first two rounds and 340 at the end of the third. They have not been repeated on a quiet one.
Each row adds to the one above, and each cell has the three rounds. Two of 12 servers drain 4,300 copies, 4,000 of them owned, at a round trip of 3 ms and with etcd on one CPU.

```sh
bench/drain.py drain --accounts 2000 --other-accounts 100 --idle-seconds 66
bench/drain.py moves --servers 20 --accounts 20 --other-accounts 0 --move-seconds 3.5
```

| Step | Requests | Keys read, thousands | etcd's CPU, s | The sources' CPU, s | Drain, s | Longest pause, ms | Small move, median ms |
|---|---|---|---|---|---|---|---|
| Before | 4,692, 4,579, 4,871 | 45, 45, 48 | 4.0, 4.3, 5.3 | 6.5, 6.4, 8.6 | 5.9, 5.9, 10.6 | 370, 338, 454 | 188, 210, 205 |
| No reads for a candidate | 3,890, 3,975, 3,175 | 28, 28, 29 | 3.2, 3.2, 3.5 | 6.1, 6.4, 8.4 | 4.6, 5.0, 10.0 | 222, 219, 396 | 252, 220, 210 |
| Idle accounts' writes wait 25 ms | 2,334, 2,430, 3,040 | 25, 25, 33 | 2.4, 2.5, 3.3 | 6.6, 6.6, 9.1 | 4.4, 4.5, 7.2 | 231, 229, 394 | |
| Groups by destination | 1,434, 1,605, 2,158 | 22, 22, 24 | 1.7, 2.0, 2.7 | 5.2, 5.6, 7.4 | 2.9, 3.6, 7.0 | 48, 48, 89 | |
| Fewer probes, no wait for the actor's timer | 1,183, 1,386, 1,578 | 21, 21, 22 | 1.5, 1.9, 2.1 | 4.1, 5.1, 5.5 | 2.5, 3.8, 5.3 | 57, 80, 162 | 169, 191, 228 |
| Candidate named with the hand-over; links opened early | 1,094, 1,209, 1,318 | 16, 17, 17 | 1.3, 1.6, 1.9 | 4.1, 4.7, 5.5 | 3.0, 3.1, 4.5 | 76, 62, 102 | 190, 164, 137 |
| First probe counts; one bulk connection; fewer polls; retry at once | 1,195, 1,178, 1,561 | 17, 17, 18 | 1.5, 1.6, 2.1 | 4.4, 4.6, 5.9 | 3.7, 3.2, 5.2 | 87, 81, 408 | 132, 140, 150 |

- Puts fell from 21,100 to 17,100, all by the sixth row. The counts include about 60 requests a second of idle servers and of 20 logins a second.
- In the third round, the second and third rows had 23 and 657 takeovers. No other run had one, and none had a client error.
- The last row gains only for moves. Its rarer polls of `drain` show no gain at this size. Its retry removes a wait of 2 s when two draining servers choose each other.
- Syncs did not fall: about 0.4 for each copy on the sources, and 1.3 to 1.7 on the other servers.
- In single earlier runs with less load, a small move among 12 servers took 149 ms before, and 88 and 100 ms after about the first six rows.
- A stop with 25,000 accounts took 30 and 32 s, and handed all of them over. With 8,000, the hand-overs took 5.5 s, and 16 s followed in which the server stopped its store.
  At the earlier 500 moves a second, `handover_timeout` would have ended them after 15,000 accounts.

## What stands in the way of T19

The fleet has the last word; these are the limits that one machine shows.

| Limit | Measurement |
|---|---|
| The drained machine's CPU | 1.0 to 1.3 ms for each copy, with a flat profile. The 31,000 copies of ten servers need 31 to 40 CPU-s of one machine of 8 cores, which is the whole limit of 4.3 s. |
| A group's cycle | About 130 ms from one start to the next, of which 50 are the two delays for full transactions. That allows a source about 750 moves a second. |
| A small move's round trips | Between servers without a link, at 3 ms: 4 ms for the registration, 36 for the link, 4 to 15 to create the copy, 5 for its records, 10 to 20 for a probe, 4 for a read, 8 for the publication, 7 for a probe, 2 for the switch, and 7 to 14 until that is stored. The limit of 50 ms assumes an open link, with which a move took 70. |

## Options that were rejected

| Option | Why |
|---|---|
| Two writes: the source names the next standby with the move, and one write stores the hand-over and publishes it | It saves a quarter of the puts, but few requests. The source would choose among its own peers, and the hand-over would stay unstored during a copy. Not built. |
| Publishing the destination while gateways still connect | Built. Commits waited for three copies for longer. Counting the gateways' time from the move's start gains the same. |
| No probe after the publication | That probe shows that the destination knows its role before a gateway arrives. Not built. |
| Four groups at a time | Ten sources on one machine are short of CPU time already, and a hand-over that waits 400 ms is taken back. Not measured. |
