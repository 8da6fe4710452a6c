# Failover of many accounts

## Problem

A lost peer woke every account. Each took two fibers and about 0.45 ms of the loop that also sent heartbeats. Without spare CPU, one
kill among 9 servers of 2,500 accounts caused 4,817 false takeovers and a wait of 5 s. At 18,000 accounts the standby ran out of
memory mappings and aborted. Three tasks also visited every account one to ten times a second, which took 5% of a CPU at 5,000 copies.

## Options

| Option | Result |
|---|---|
| [One directory write for each pair](server-identity.md) | Not built. It removes only the write. Each account must still open, compare logs and get a new standby, so the work needs an order anyway. Every reader of a record would have to combine two keys: routers, labels, the rebuild, and servers of the previous release. |
| Take an idle account over only at its first use | Rejected. It would have one copy, unnoticed, for weeks. |
| The same writes, in order of urgency and within bounds | Chosen. No rule of the protocol changes. |

**Invariant.** The scheduler changes only when an actor runs. `RoleMachine` is correct for any delay between its steps, and the model check
already explores all of them, so it needed no change. A restarted server is ready before it has confirmed its records, but each copy
still confirms its own before it serves or acknowledges. After a rolled-back disk, the start waits for all as before.

## Design

| Part | Why |
|---|---|
| Three queues, by the time of the last use | One timestamp covers commits on either copy, confirmed reads, statements that wait for a standby, and routers' queries. A router asks the standby 2 ms after a failure, which is how an idle account's first client reaches the front. |
| A window of running requests for each queue | It bounds fibers, and keeps transactions of 126 records full. Idle accounts use the writer's normal queue, so the urgent one is empty when a client needs it. |
| Replies and attaches count as recent | Otherwise 25,000 accounts would each finish their first step before any began its second |
| Timers in one ordered map, 5,000 a second for accounts without clients | A standby without a feed polls every 50 ms, which would be 500,000 steps a second |
| `has_backlog` in heartbeats | A restarted owner attaches its last idle account after seconds. The rule "answers, but opens no feed" would have taken all of those over. For an account in use, that timeout runs from its first client on. |
| A failed link tells its most recently used feeds first | The pass over all of them is linear |
| Pools for catch-ups and copy checks | The repair of 25,000 accounts would have started as many fibers |
| A separate loop for actors, and a watchdog | Heartbeats no longer prove that roles can change, so they stop when any loop has not run for `disk_timeout` |
| Feeds request heartbeats; labels and commit rates have lists of changed accounts | No periodic pass over idle accounts |

What remains linear: a lost peer still queues every account once, and a start still reads every record.

## Tests

`DensityTest` gives 300 accounts a window of one request. A quarter of the simulator's seeds use that window too.

## Measurements

Two runs of `bench/run dense-kill --idle-accounts 25000 --cpus 2 --scale 0.1`, while other work kept all 32 CPUs busy, at load averages of 45 to 110.
They show that the mechanism works, and are no measure of its speed. Before, the standby aborted.

| | Before witnesses | With witnesses |
|---|---|---|
| Aborts, client errors, false takeovers | 0 | 0 |
| Slowest busy client | 102 ms | 207 ms |
| Slowest first visit to an idle account | 421 ms | 286 ms |
| Restart | 2.9 s | 3.3 s |
| From then until all copies were back | 8.8 s | 11 s |
| Idle CPU and memory | 5.5%, 478 MiB | 6.7%, 605 MiB |

A profile of the second showed the archiver's pass over all copies as the largest periodic work.

The first version reported demand whenever a route changed its owner. A new controller does that under the controller table's lock,
which the report took again. The simulator's seed hung at no CPU time, which its CPU limit does not end. Only clients' calls report demand now.

At `006c8094`, one run of `dense-kill-contended --idle-accounts 25000 --cpus 2 --scale 0.1`, beside ten busy processes on its ten CPUs, had no abort, client error or false takeover.
The longest wait was 283 ms, and the restart took 3.0 s. A kill of the owner of 18,000 empty accounts, with two threads a server, also passed.

## The longest wait

On an idle machine it was 296 ms with 25,000 accounts, against a target of 100 ms. These runs had 250 busy accounts at 5,000 to 10,000 commits/s, at load averages of 90 to 220.

| Guess | Finding |
|---|---|
| The idle accounts' directory writes delay the urgent ones | With 8,000 to 16,000 idle accounts, their actors were held for the first 200 ms in alternate rounds. The waits were 487 to 765 ms without that, and 421 to 802 ms with it. Not kept. With no idle account at all, the wait was as long. |
| The takeover is slow | Half of the busy accounts had a new owner after 110 to 230 ms. The rest of the wait came after that. |
| The standbys' copies are closed | Confirmed. Only reads opened a standby, so a write-only account's stayed closed until it had deferred 256 KiB. The two survivors spent 620 ms of CPU time on opens and replays in the first 500 ms. |

A standby now opens after 16 messages with records within 2 s, which no cron job reaches. In two alternating pairs of runs, the blocking threads' CPU time in those 500 ms
fell from 850 to 260 ms and from 190 to 60 ms. The waits were 639 and 166 ms before, and 473 and 319 ms after, so they show no gain on that machine.

The target has not been seen to hold. The gateway is the next bottleneck: its loops were busy throughout, a fifth of that time with connection attempts while its sessions looked for the new owner.

## etcd with a million accounts

`bench/directory_size.py` gave a database of 463 MB, a heap of 1.1 GiB, and restarts of 37 to 41 s with 50 to 55 CPU-seconds, for one member of etcd 3.4.23
on that busy machine. No log was left to replay, so the time goes into loading 4 million keys. The size allows 2.5 million accounts in 2 GB,
but a restart in 15 s needs far fewer keys. The two keys of `copies/` and the main login's could go. That is not built.
