# Clients that wait for a slow etcd

## Problem

In the fleet of 402 servers at `c7f2cd31`, a drain refused 57% of first logins, a lost machine made clients wait up to 6.3 s, and creation fell to 380 accounts a second.
etcd costs 0.6 to 0.8 ms of CPU time for each request, almost whatever its keys, and with 400 servers few requests share a transaction. Its leader received 96% of them.

## Invariants

- A waiting client needs at most two round trips to etcd, and none queues behind work for idle accounts. The exceptions are listed [below](#what-remains).
- Pacing changes only when a write is sent. Each write is still a compare-and-swap on the record from which it was decided, and the model check explores every delay.
- A removal of a standby follows an answer from etcd that arrived after the standby fell silent. For a lost peer, the probe's read is that answer, as it already was for a takeover.
- No request of a creation applies after that creation's account was dropped, or after the creation was refused. The drop writes the account's tombstone or its name key,
  the refusal writes the creation key, and each request is conditional on all three and on the account's and the login's keys. Older releases still guard on the creation key and the login's key.

## Where the round trips were

| A client waited for | Before | Change | After |
|---|---|---|---|
| A first login | 2 reads under 8 permits; each behind the one outstanding read of the gateway, and of its server | The login and the account of that name in one read, 256 permits, and up to four further requests for urgent reads | 1 |
| An owner's unknown address | Abandoned every 250 ms | The read outlives its caller | 1 |
| The removal of a standby, or a takeover | About 9: the probe's read, 4 for the listing of peers, an address, up to 2 further reads, the write | `SuccessorCache`; the probe's read suffices | 2 |
| A further connection, whenever requests overlapped | 2 for its handshake, and 3 for the checks before a write | One HTTP/2 connection to each member carries all calls, and is checked in advance | 0 |
| Idle accounts' writes, inside etcd | Each peer of a lost machine sent two transactions of 126 keys at once: 160 peers queue 40,000 puts, or 4.7 s | `WritePacer` | See below |

The first guess for reads was to let every process have several outstanding. At a latency of 200 ms, 400 servers could then send 8,000 requests a second, more than etcd serves. So only
the reads that clients wait for get further requests.

## Pacing

etcd has no priorities, so an urgent write cannot overtake a queue there. The only remedy is to keep that queue short.

| Option | Verdict |
|---|---|
| Delay transactions in the etcd client | Rejected unbuilt. An account's write would sit in a batch when its first client arrives. |
| A fixed rate for each server | Rejected unbuilt. One that suits 160 peers would take minutes for the 25,000 accounts of one. |
| A rate that follows the latency itself | Rejected unbuilt. A distant etcd, or one with a slow disk, would be throttled for ever. |
| Rounds before the batch, which follow the latency above its median of the last minutes (chosen) | A write leaves the queue within 5 ms of a client's arrival. The first round waits a random 0.25 to 1.25 s, since no server has a measurement yet. So does the one 3 s later, when idle accounts give up a silent peer. |

`WritePacerTest` gives 80 servers 256 writes each, against a model of 8,300 puts a second. The queue stays under 250 ms instead of 2.5 s, and the writes take less than twice their least time.

A takeover of an idle account already took the fewest writes that its three steps allow: the takeover, the new candidate, and its publication, with 4 puts and 1 deletion in all.

## Creation and idling

| For each account | Before | After |
|---|---|---|
| Reads before the claim | 9 in sequence | 1 |
| Writes | The claim, the candidate, the publication | The claim with the candidate, the publication |
| Puts | 7 | 5 |

A creation no longer writes one of the 4,096 creation keys, so unrelated creations do not conflict. An idle server reads its registration and its peers' addresses in one request, and its
monitor sends nothing while other requests are answered. Reads that no client waits for go to a follower: of four idle servers' transactions in 30 s, the leader received 134 of 134 before, and 4 of 72 after.

## Measurements

`bench/machine_loss.py --servers 12 --lost-servers 3 --accounts 1500 --other-accounts 150`, with etcd on one CPU. The three variants ran side by side on ten CPUs each, which rotated,
on a machine with load averages near 95. **The times are therefore rough**; the counts are not. "Before" is `a541d852`. The first of the three runs predates the idle accounts' delay for a silent peer, which both other variants have in the later two.

| | Before | After, without `WritePacer` | After |
|---|---|---|---|
| Requests for each creation, with its first login | 13.2 to 13.4 | 4.5 to 4.8 | 4.5 to 4.8 |
| etcd's CPU time for it, ms | 6.7 to 7.7 | 2.7 to 3.2 | 2.7 to 3.2 |
| Requests of an idle server a second | 1.5 | 0.63 to 0.69 | 0.64 to 0.66 |
| Longest wait of a connected writer, ms | 1,825, 931, 913 | 700, 598, 575 | 574, 658, 552 |
| Slowest first login, ms | 3,036, 850, 920 | 677, 554, 524 | 504, 629, 495 |
| Until all have two copies, s | 36, 35, 35 | 36, 33, 36 | 34, 34, 37 |

T14's 500 ms is missed in these runs. **They show no gain from the pacer:** nine surviving servers do not saturate etcd as 160 do. Its only evidence is the model above. The other changes were not timed separately.

With the owner, etcd's leader and a third server paused at once, the check for old files of etcd waited for the owner and then for its successors. The two timeouts now overlap, and neither is shorter.
Six runs each on a loaded machine stalled for 1.85 to 2.01 s before, and 1.55 to 1.82 s after.

## What remains

- A witness that has never had a link from the new owner reads that server's address, which is a third round trip. So is the takeover's write for a first login whose owner's address is unknown.
- If no witness answers, commits on one disk need a fresh listing, of up to four round trips.
- The check for old files still waits 1 s for a silent successor. A shorter timeout would weaken it.
- The check for old files compares with a new peer in about four round trips, in the background. A removal before that waits for it: 2.3 s at a round trip of 400 ms. Only a creation waits for that comparison.
- A server's first listing of its successors comes 1 to 3 s after its start. A failover before that waits for it.
- The pacer cannot tell its peers' queue from an etcd that has just become slower for another reason. With replies delayed by 100 to 200 ms for the last 8 s, three servers took over 928 to 1,280 of 2,500 idle accounts
  in 10 s, and all of them without the pacer. A standby that crashes before its takeover then waits for the lost owner (F10), so that exposure is longer: 430 to 569 accounts were left without an owner.
  Larger rounds for a longer backlog were rejected unbuilt, since 160 peers with long backlogs would fill etcd's queue again.

Two stalls of 3.1 and 3.4 s in the fault test were first attributed to these changes. [The test's firewall caused them](bugs/test_firewall_drops_reused_ports.md).
