# Maintenance and placement rules

Cordons, labels, placement rules, the drain of several servers and the reuse of a late server's copies are not in the product. See [the removed features](removed-features.md).

## Problem

Tried as an operator, a server that was down for 45 s returned empty. Three reboots copied 461 MB and left all 324 owners on one server, and
draining 20 servers in turn moved 1,178 copies where 578 had to move. After `rebalance`, a third of the accounts had a copy in a zone that they should not be in.

## Cordon

**Invariant.** A cordon only delays the choice of a new standby, and starts ordinary moves. It changes no rule about which copy may serve or when a commit
is complete, so a wrong clock or a lost cordon costs copies or time, never a commit. The witness keeps P6 while the server is away.

| Question | Options | Choice |
|---|---|---|
| How does an owner learn that a lost standby is cordoned? | A flag in heartbeats is gone once the owner restarts or fails over. A field in each account's record costs a write for each account. | The server's registration, read when the owner is about to choose a replacement, and cached for a second |
| Who remembers the owners? | A field in the record grows the directory, and needs a rule for every other change of the owner. | A file on the cordoned server. If its disk is lost, so are the copies. |
| Who hands them back? | The server could ask each owner, which needs a new message. | `uncordon` runs ordinary moves, and the file stays until all have completed |
| How do several servers avoid each other? | Setting their flags in parallel leaves a few milliseconds, and peers cache registrations for a second. | A first request makes each refuse copies for 10 s; the second starts the work |

## A server that returns late

**Invariant.** A retired copy re-enters its record only as a candidate, by a compare-and-swap of the process that holds it, and is not deleted while
that write can apply. From there it is an ordinary candidate: the owner compares logs, and publishes it only once it has every commit.

An offer to the owner would need a second protocol to keep the copy until the answer. The holder's own write already has that guard, which recoveries use, and its
restart voids the write. It offers a copy once, at its start, and only if the copy's label names it as a member with no recovery or rebuild since. A server that
was only paused or cut off makes no offer: a running server cannot tell that removal from an operator's, and would undo it.
The model check needs no new step: it treats every server as a candidate, and a restarted one's confirmation is the same write. The simulator cuts the power of each machine at ten moments after it.

## Labels

**Invariant.** No server creates a copy of an account whose record requires a label that the server lacks, and no owner chooses such a server as a witness.

The rule is in the account's record, where it costs nothing unless it is set, and so in the labels of copies and in a rebuild. A replica reports its labels when a feed
attaches, and the owner treats one without the required labels like a draining one. That reuses the paths of a drain for standbys, candidates, witnesses and moves, and the
role machine has no new state. Labelled servers can be anywhere on the ring, so an owner that must choose for such an account reads all registrations, at most 50 a second on average.

The archiver keeps one small object for each account with a rule, and treats a change like a rename, so a new or damaged archive gets the rule again. Keeping the rule in the account's data would have put it into every backup for free, but `restore --all` must
know it before it chooses the server that downloads that data.

## Measured

`bench/fleet_operations.py restart --down-seconds 12` restarts 12 servers and replaces 3 gateways in turn, on one busy machine, with 108 accounts and 1,200 transactions and pages a second.
In two runs no client saw an error, no byte was copied, and every owner and standby ended where it began. The longest wait of a client was 1.1 s.
