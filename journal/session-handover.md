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
| When do idle sessions resume? | With their next command, or after 150 to 200 ms. | At the switch: they would compete with the held writes. Only on demand: carried transactions would time out, and `KILL` and the connection limit would miss sessions. |
| Is the held statement sent together with the resume request? | Only to a server that has just become the owner. At first the gateway always waited one round trip. | Always sending both. On a retry against a dead owner, the gateway cannot tell whether an autocommit write ran, and must drop a connection that it could have kept. |

## What is safe to run again

[Receipts and replay](session-recovery.md) have since replaced this policy.
`gateway/recovery_policy.h` has the table. Two cases are less obvious than they look.

- A write inside a transaction cannot have committed, so running it again seems safe: a new owner
  without the transaction answers 1213. But a source can execute the write, export the transaction
  and die before its reply leaves. The destination then has the transaction with the write in it,
  and a second run would apply it twice. So the gateway rolls back and reports 1213 itself.
- A changed route does not mean that a request is lost: a long read legitimately finishes on the
  former owner. The gateway gives up only when the route has changed and the former owner also
  leaves a ping unanswered for 250 ms.

## Carried transactions without a session

A carried transaction used to wait 5 s for its session, and [the fault test](fault-testing.md) found its
locks stalling other writers for longer than P3's 2 s. There were three ways to lose the session: its
gateway died, it ended before it had resumed, or it resumed without the transaction's identifier because
the reply to the first statement never left a paused source. Tests in `test_gateway.py` reproduce the
first and the last with a statement that locks a row and sleeps; both failed with error 1205 before.

| Option | Result |
|---|---|
| A shorter timeout alone | Rejected: it rolls back the transaction of a session that is finishing a long read on the former owner, without any fault. |
| The new owner asks the gateway | Rejected: a gateway without data does not accept peer connections. |
| The former owner vouches for its running reads | Rejected: it may be the process that is paused, and it would have to follow later moves. |
| Gateways report their pending and ended sessions every 100 ms | Chosen. The timeout is 1 s from the fence or the last report, and a long read of any length keeps its transaction. |

Transactions also name their session, so a session that resumes rolls back those that it does not know.
The timeout counts from the fence because a new owner whose source has died serves only after about 1 s;
it then still waits 400 ms. The price is that a gateway that is starved for 1 s just after a move loses
its open transactions, with error 1213.

The first version failed the test of a long read across two quick moves, once. The gateway had not begun
to watch the first destination when the account left it, and kept reporting there. A failed report now
refreshes the route.

## Measurements

All on a shared 32-CPU machine at a load average of 20 to 50, so only large differences count.

### Idle sessions lengthened the stall

`experiments/session_handover.py` moves a small account to its standby under 3,000 writes/s and
reports the longest client wait per move. Median of 6 moves, in ms:

| Connections | Socket at | Detach at the switch | Detach later |
|---|---|---|---|
| 32 writing | the first owner | 7.4 | 7.6 |
| | a gateway | 7.1 | 10.0 |
| 32 writing, 1,000 idle (half in a transaction) | the first owner | 23.4 | 6.2 |
| | a gateway | 45.7 | 5.3 |
| 1,000 that share the writes | the first owner | 22.6 | 7.0 |
| | a gateway | 43.3 | 7.1 |

Windows without a move gave 2.4 to 4.1 ms. The first version postponed only the resumption of idle
sessions, and closed their old sessions at once; the guess that closing is cheap was wrong. Now an
idle session only arms a timer.

Part of that cost was `munmap()`: each forwarded session has a fiber, and the stack pool kept 256
stacks. That still mattered with 1,000 connections in a closed loop, which all change owner at once.
Keeping the stacks, and unmapping unused ones on a thread, changed the median stall as follows (two
alternating runs; the server is saturated, so waits without a move were already 38 to 51 ms):

| Socket at | 256 pooled stacks | All stacks kept |
|---|---|---|
| the first owner | 116, 82 | 68, 89 |
| a gateway | 86, 82 | 63, 52 |

So 1,000 saturating connections still add 10 to 40 ms. The first move of a newly started cluster
took up to 42 ms in every variant; that was not investigated.

### Failover

A read sent through a gateway right after the owner was paused returned after 1.21, 1.22 and 1.23 s,
and after `kill -9` in 0.93, 0.91 and 0.88 s. The difference is the ping.

### Cost of a hop and of a connection

`strace -c` under page loads (connect, eleven reads, disconnect) counted 20,826 `recvfrom` and 20,512
`sendto` calls: one of each per command. In a profile of that load the whole login is 2.7% of the
server's time, closing the socket 6%, and `send()` 51%, mostly the kernel waking the client. That
left nothing worth gaining in the accept path.

With two event loops per process and 128 connections, in CPU microseconds per operation (one run):

| Load | Direct: owner | Forwarded: owner + gateway |
|---|---|---|
| Page, about 3,000/s either way | 681 | 331 + 686 |
| Autocommit write, 24,000/s and 20,100/s | 96 | 79 + 42 |

The owner spends less on a forwarded page, because many replies share one write. The gateway spends
59% of its time in `send()` and about 4% in the forwarding code, so it was not tuned further.

### Loop affinity did not pay

Below SQL, running an account's clients on one event loop saves about 10 of 38 µs per commit.
`experiments/loop_affinity.patch` moves long-lived connections to a loop chosen by account, with
bounded load. Three alternating runs of `bench/run autocommit --copies 1 --scale 0.3 --cpus 4`:

| | CPU µs per commit | Commits/s |
|---|---|---|
| Loop with the fewest fibers | 97, 103, 94 | 39,900, 21,800, 35,300 |
| Affinity | 102, 100, 92 | 34,400, 32,600, 32,300 |

No gain showed above the noise. Balancing by connection count could also put a busy account on one
loop while idle connections fill the others, so the patch is not applied.
