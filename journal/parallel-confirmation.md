# Confirming a read beside the statement

## Problem

An owner [asked its standby before each statement](read-confirmation.md). Through a gateway on a real network, a statement
therefore took two round trips, and a page twice as long as on MariaDB. The calls that asked were spread over 51 places of the SQL
and protocol code. Several bugs were a missing call, or a call that followed an effect.

## Invariant

No part of a reply reaches a client, and the gateway adopts no session state from it, without proof that no newer owner had
served when the request arrived at the gateway. There are three proofs, and none reads a clock:

1. The request has committed, which takes every member's acknowledgement.
2. Every feed that the owner required at some moment of the request was open at some moment of the request. A member closes its
   feed before it serves. The two moments may come in either order: a feed was open from its acceptance on, and the owner drops a
   member only after a directory write which shows that it is still the owner.
3. The request passed the owner's gate, and the term then ended with a hand-over that the destination accepted.

A successful `ROLLBACK`, and a `BEGIN` or `COMMIT` that ends nothing, reveal nothing and need no proof.

## Design

A **ticket** lists the owner's required feeds, under an identifier that changes with them. The owner sends it with a reply, and the
gateway keeps the account's last one, so logins use it too. With each request that will probably not commit, the gateway names
the ticket and queries its feeds. The owner compares the identifier. If it is current, the owner sends nothing, and marks the reply
as needing the gateway's confirmation. Otherwise it confirms as before. So an old gateway names no ticket, an old owner sends
none, and a wrong guess about a statement costs time only.

`ConfirmedReply` is the one place at which an owner decides this. SQL code confirms only where the time of the request's arrival
is not enough: before it claims or releases a login name in etcd, when it reports who holds a named lock, and in `KILL`.

The statement has run by the time a proof fails. Its reply is then **withdrawn**: the gateway keeps its previous state and resumes
as after a lost reply, except that it knows that there is no commit to search for.

| The gateway finds that | It then |
|---|---|
| A member has not answered 20 ms after the owner's reply, or its feed is closed | Asks the owner to confirm the term |
| A member has not answered | Names no ticket until one of its probes, sent once a second, gets an answer |
| The owner cannot confirm within 1.5 s, or has been replaced | Withdraws the reply |

## What went wrong on the way

**A move would have withdrawn replies.** The first design had only the first two proofs. A query can reach the destination just
after the hand-over has closed its feed, and the former owner can then no longer confirm either. A withdrawn `GET_LOCK` loses the
session's locks, so a plain move would have caused error 1213. The options:

| Option | Verdict |
|---|---|
| No tickets from the start of a move's last phase | It doubles the latency of statements just when the stall is measured. |
| Members remember the feeds that their owner has closed | It needs a memory beyond the link, and fails if the gateway cannot reach a member. |
| The source learns that its hand-over was accepted | Chosen. The new owner's first message to it already says so. |

**Confirming only at the reply** would be simplest for direct clients too. But a write in a transaction would then hold its row lock
for one more round trip. So the owner confirms first whenever the gateway would have queried.

**One confirmation for a whole transaction or page** is not enough: each statement may follow a write that its client has heard of.

## Gain

A page across a network takes 44% less time, and a transaction 32%. [The request path](request-path.md) has the runs.

## Checks

| Check | Result |
|---|---|
| `tests/model/read_model_test.cpp`: two members that come and go, failing feeds, takeovers, a hand-over, two requests | No stale read. Each of seven rules, when removed, gives one. |
| The simulator's forwarded reads use the production ticket, queries and term confirmation, under all of its faults | No stale read. With `gateway_ignores_closed_feed` of `run_defects.py`, 200 seeds showed none either, so a scripted test with stopped clocks covers that. |
| `tests/faults/test_parallel_confirmation.py`: an owner and a gateway that sleep through a takeover, a cut link to the standby, a reply that waits through a move; a recorded history in which owner and gateway are cut off together, with neither, either and both paused | No stale read, and stale ones with `reply_without_confirmation` |

Clocks stop only in the simulator; the tests on real processes pause with `SIGSTOP`. Before the release, all three checks were repeated with the same results.
In 300 seeds, gateways confirmed 5,162 reads and withdrew 4, among 155 pauses and 120 partitions.
