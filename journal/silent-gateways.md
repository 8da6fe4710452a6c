# Locks behind a silent gateway

## Problem

A paused or cut-off gateway keeps its sessions' locks until its connection times out, after 4 to 4.5 s, and a dead one for 1 s. Every other client
of a hot row waits that long. Each server is a gateway too, so the loss of a machine also stalls accounts that have no copy on it.

## What was tried, and why it is not in the product

`6ef244d5` ended a session after 350 ms of silence if a live session waited for one of its row or table locks. The waiters listed the account's conflicts, and the
owner probed each holder's connection. Scripted waiters got the lock after 0.39 s, and a history of 173,170 operations had no violation.

It broke a promise of [the clients' page](../docs/clients.md): a session keeps its transaction, locks and temporary tables through 4 s of silence. An independent check
showed that an outage of 0.7 s cost the holder of a contended row all three ([the record](bugs/short_gateway_outage_ends_session_that_holds_a_row.md)).
Any timeout below 4 s has that effect, so the mechanism and its setting `sql.gateway_timeout` were removed.

The fault test therefore excuses an increment that waits for a silent server's lock, as it did in `c7f2cd31`.

| Option | Verdict |
|---|---|
| A timeout of 500 ms for every connection | Two lost packets would take all named locks and temporary tables of a web host, although nobody waits for them. |
| A short timeout only while someone waits | As above, for each session that holds a hot row. |
| End only the holder | Each silent session in the queue would take the lock in turn, and be probed only then. |
