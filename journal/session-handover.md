# Session hand-over

## Problem

PHP applications do not retry errors, so a move must keep every connection, and the hand-over is on
the write stall's critical path. The same mechanism has to work after a failover, when the former
owner cannot take part.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds the state of a forwarded session? | The gateway. Each reply carries a few bytes of progress, and the settings when they have changed. | The source sends all sessions with the fence. That puts work for every idle connection inside the stall, and does nothing for a failover. |
| Where do prepared statements live? | At the gateway. Each execution sends the text and a self-contained parameter block, and the owner's plan cache finds the plan. | On the owner. It would need statement ids per stay, close messages, and a replay of every statement after a switch. |
| Who encodes rows? | The owner, in wire form. | The gateway. Every value would be encoded twice. |
| One stream per session, or a connection? | A stream on a shared connection per event loop. | A connection. Connect-per-request traffic would pay a TLS handshake per page. |
| When do idle sessions resume? | With their next command, or after 100 to 200 ms. | At the switch: they would compete with the held writes. Only on demand: carried transactions would time out, and `KILL` and the connection limit would miss sessions. |
| Is the held statement sent together with the resume request? | No; the gateway waits one round trip. | Sending both. If that owner is dead, the gateway cannot tell whether an autocommit write ran, and must drop a connection that it could have kept. |

## What is safe to run again

`gateway/recovery_policy.h` has the table. Two cases are less obvious than they look.

- A write inside a transaction cannot have committed, so running it again seems safe: a new owner
  without the transaction answers 1213. But a source can execute the write, export the transaction
  and die before its reply leaves. The destination then has the transaction with the write in it,
  and a second run would apply it twice. So the gateway rolls back and reports 1213 itself.
- A changed route does not mean that a request is lost: a long read legitimately finishes on the
  former owner. The gateway gives up only when the route has changed and the former owner also
  leaves a ping unanswered for 250 ms.

