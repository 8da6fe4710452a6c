# Slow and unstable standbys

## Problem

With 20 ms added to its round trip, a standby took pages from 10 to 260 ms for as long as the fault lasted. One that paused for 0.5 of every
2 s was readmitted each time, which cost 18,447 etcd writes in about 20 s.

## Decision

**Invariant.** An exclusion only makes the owner treat a replica as lost. The removal is the ordinary one, so a wrong verdict costs redundancy for a while and never a commit.

| Choice | Alternative | Why not |
|---|---|---|
| Heartbeats' round trips, and the peer's own sync time | The latency of acknowledgements | One account's import delays its whole link, which would look like a slow peer |
| The third quartile | The median or the maximum | The median misses a peer that is paused half the time, and the maximum reacts to one lost packet |
| The owner decides | The slow server reports itself, as for disks | It cannot see a slow link |
| Also four times the peer's own best round trip | Only the comparison with others | A standby in a distant zone would lose against any nearby link that a move has left. The price is that a peer which is slow at the owner's start stays. |
| Remove at once | Keep it until its replacement is complete | That takes hours for a full server, with slow clients throughout |
| Open a link to a third server when there is none to compare with | A fixed limit | A slowdown of the owner's own network would remove every standby |
| 15 ms | 5 ms | A full queue of 1,000 frames at 1 Gbit/s adds 12 ms |
| Only silence counts as an outage | Every lost connection | Restarts in quick succession would each delay the return to two copies |

An exclusion first counted as a failure. In the fault test, an owner then removed a working standby while the third server was still in the
witness selector's back-off, committed alone, and was killed: the account waited 3.4 s for its restart. An excluded standby now stays until a witness is found.

`SlowStandbyTest` checks the 3 s in virtual time, for a slow link and for slow syncs. A slow *owner* is not moved by this: it sees all its peers as slow.

## Within 3 s

| Miss | Change |
|---|---|
| A sync time was the mean of a second, in which the earlier fast syncs outnumbered the slow ones. With the 2 s of the rule, that took up to 4 s. | It is the higher of the last two means of 250 ms. One such mean, which the runs below used, was too noisy for `SlowStandbyTest`. The 2 s stay, since an exclusion starts many copies. |
| A standby that paused for 0.5 of every 2 s was excluded at its third outage, 4.3 s after the first. | After the second, it catches up but is not published for 5 s. Excluding it then would copy a whole server for two short pauses. |

`bench/run standby-KIND --repeats 1 --scale 0.05 --cpus 2 --seconds 2`, at 1,000 commits a second, three runs on the shared disk and three on a tmpfs.
Other work kept the 32 CPUs at a load of over 100, with a steal below 0.4. A single unrelated wait of 50 ms counts as a delay, which probably explains the
values of 4 s and more: the unsafe quorum below, which waits for no slow standby, has them too. That is not proven, and a run at full load on an idle machine is still due.

| Fault for 6 s | Last delay of 50 ms, s after the start | Slowest client, ms |
|---|---|---|
| Syncs take 50 ms longer | 2.0, 2.1, 2.2, 2.5, 5.2, 5.5 | 1,070 to 1,428, which is the clients' backlog |
| Paused for 150 of every 300 ms | 1.8, 1.8, 2.1, 2.1, 2.1, 2.3 | 159 to 177 |
| Paused for 0.5 of every 2 s | 2.3, 2.3, 2.3, 4.8, 5.0, 5.7 | 246 to 270 |

## Idle accounts

On [40 machines](fleet.md#a-million-accounts) whose hosts withheld 1 to 13% of their CPU time, some machine was slow for 2 s every few seconds. Each exclusion
removed every standby on it: 252,000 removals in seven minutes, among 400,000 accounts of which nearly all were idle. Their directory writes halved the rate of creations.

**Invariant.** An excluded standby is removed unless its account has had no client for 65 s, and the first use of such an account runs its actor.
Deferring a removal leaves the quorum as it is, so no commit is affected. The first requests after the idle time wait for the slow standby.
`IdleAccountKeepsItsSlowStandbyUntilItIsUsed` fails without the change.

## Short slowdowns and pauses

On 402 servers whose hosts withheld 1 to 34% of their CPU time, 13 minutes of creating accounts removed 36,000 standbys, 98% of them as slow. Each account had committed
only at its creation, which counted as use for 65 s. Later, machines that lost 60% of their CPU time cost 300 to 500 takeovers and 600 removals a second, nearly all of idle accounts.

**Invariant.** Both changes only postpone a removal or a takeover while no client waits for it. The quorum and the record stay as they are, and a client's arrival runs the account's actor at once.

| Change | Test | Price |
|---|---|---|
| A slow standby is removed only if its account has had a client within 2 s, and the peer has been slow within the last second. The exclusion still keeps new copies away. | `AccountWithoutClientsDuringASlowdownKeepsItsStandby` | A client that returns waits for the slow standby until the removal is stored. |
| An idle account waits 3 s longer for a silent peer or a missing feed. A refused probe counts at once. | `ShortPausesChangeNoRoleOfAnIdleAccount` | After the loss of a machine, idle accounts regain a second disk 3 s later, and a first visit in that time waits for its own takeover, [up to 1.2 s](cost-of-fixes.md#the-fixes-for-overload). |

Two older tests expected the replacement of the slow standby of an account without a client, and now have a writer. Neither change has run on a fleet.

## Three copies on three servers

A slow third copy is removed although no server can replace it. That stays: every commit waits for all standbys, so keeping it would miss T14's 3 s, and each commit is still on two disks.
The copy remains a candidate and goes on receiving commits, so it returns without a transfer when the exclusion ends. `SlowThirdCopyWithoutAReplacementFollowsAsACandidate` checks both.
An exclusion reaches 10 minutes only after six earlier ones in a row.

## A quorum of two

`experiments/quorum_of_two.patch` lets a commit complete with the faster of two standbys. It leaves out the takeover's part, so it shows the most that a real quorum could gain.
The runs alternated, under the conditions above, with `--copies 3`.

| | All three | Two of three |
|---|---|---|
| One standby is paused: slowest client, ms | 231, 238, 240, 247, 256, 261 | 35, 36, 38, 42, 44, 118 |
| Its syncs take 50 ms longer: slowest client, ms | 1,102 to 1,286 | 24, 32, 33, 52, 53, 147 |
| The same: last delay, s | 2.0, 2.0, 2.3, 2.3, 2.3, 2.3 | 0, 0, 0, 0.6, 2.1, 4.0 |
| No fault (`latency --scale 0.1`): median, ms | 2.3, 2.8, 2.8 | 1.4, 1.6, 1.7 |

It would hide both faults, and is still not built. A commit would be on two disks, so the account would no longer survive the loss of any two machines,
which is what three copies are for. It does nothing for the default of two copies, which needs the exclusion anyway. And waiting for all three is within T14's 500 ms and 3 s.
