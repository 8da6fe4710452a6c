# Locks behind a silent gateway

## Problem

A paused or cut-off gateway kept its sessions' locks until its connection timed out, after 4 to 4.5 s, and a dead one for 1 s. Every other client
of a hot row waited that long. Each server is a gateway too, so the loss of a machine also stalled accounts that had no copy on it.

## Invariant

The owner ends a session exactly as a timeout of its connection does, only sooner. That path already records the abort and validates
the replay, so a wrong verdict costs a replay or error 1213, and never a wrong answer. No stored format or decision of a role changes.

## Options

| Question | Option | Verdict |
|---|---|---|
| When | A timeout of 500 ms for every connection | Rejected. Two lost packets would take all named locks and temporary tables of a web host, although nobody waits for them. |
| | Only while someone waits | Chosen |
| Who notices | Each session in a transaction polls for waiters | Rejected. Applications that turn autocommit off idle in transactions, which would cost 20 wake-ups a second for each. |
| | The waiters, which already wake every 20 ms to check for `KILL` | Chosen. One of them lists the account's conflicts, so a queue of n waiters costs O(n) and not O(n²). Without a long wait, nothing runs. |
| The evidence | The existing heartbeat, every 500 ms | Too slow, and one lost heartbeat waits for TCP's timer |
| | Probes on the session's own connection, which do not wait for answers | Chosen. TCP repairs a lost one at the next, and the 350 ms also span its timer of 200 ms. A gateway of 0.3.0 does not announce that it answers, and keeps its 4 s. |
| What ends | The whole connection | Rejected, as for the first option |
| | The holder's stream | Not enough. Each silent session in the queue would take the lock in turn, and be probed only then. |
| | The holder and the silent waiters ahead of a live one | Chosen. If one outage silences holder and waiters alike, nothing ends. |

A waiter that was silent itself counts as live only one timeout after it has answered again. Otherwise the first connection to recover from a
common outage ended the holder on the second, which a test showed once on a busy machine.

The owner counts silence only while its own event loop takes the probes, and at most 60 ms for each, so its own pause blames no gateway.

## Limits

A relay answers probes for itself, so a gateway that falls silent behind one keeps its 4 s. A wait for a named lock ends no session, since those often guard work outside the
database. A session that also holds a contended row loses both: sparing it would let any job with `GET_LOCK` stall a hot row for 4 s.

A transaction that a move has brought keeps its second for the resumption. The first version also ended it if its session had left that server
350 ms to 1 s earlier, so a quick move there and back gave error 1213 without any fault. The session histories showed that once, and
`test_holders_keep_their_locks_when_the_account_returns` in some of its runs.

## Checks

An independent history of 173,170 operations through 28 pauses, cuts and kills of gateways and servers, and 379 moves, had no violation.
Its scripted waiters got the lock after 0.39 s. The fault test no longer excuses a client that waits for a silent server's lock.
