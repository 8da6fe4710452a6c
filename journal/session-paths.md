# Sessions whose path changes

## Problem

The one-copy network fault test failed once with error 1213, in a move 0.3 s after a cut link had healed. Two other
runs had stalls of 4.00 and 3.45 s after packet loss.

A forwarded session lived exactly as long as its RPC stream. A gateway that changed to a relay, or back, closed the
stream and resumed as after a failover. Five scripted cases all gave error 1213 at `f901cce`, with a transaction too
large for a replay:

| Case | Why the transaction was lost |
|---|---|
| The link to the owner is cut | The resumption through the relay ended the session's earlier instance. |
| The link to a move's destination is cut, and a statement is restarted | The statement went out with the resumption and never arrived. Its outcome counted as unknown, so the new owner rolled back the carried transaction. This fits the failed test, whose logs were not kept. |
| The same with an idle session | With loss in one direction, heartbeats kept arriving for 0.4 s. The relay came after 1.05 s, and the carried transaction expires after 1 s. |
| A reply is lost and the account then moves | Only the former owner had the reply, and nothing looked for a path to it. |
| A connection stays silent while new ones work | The session waited for the 4 s heartbeat timeout. |

The last case is what TCP's back-off does. After an outage of just over 3 s, the next retransmission comes at about
6.2 s: 3.2 s after the link has returned, unless the 4 s timeout comes first. The gateway's route watch uses another
connection, so it saw a healthy owner. That matches both stalls, but their histories were not kept. The old build did not
repeat them in 240 further network faults, so the attribution rests on the scripted case.

## Options

| Option | Judgement |
|---|---|
| Replay in the old transaction's lock group | Keeps the locks, but not transactions that cannot be replayed. |
| Let the resumption adopt the earlier instance | Still needs the lost reply, and so retention. |
| Make the whole connection resumable, with relays as tunnels | One mechanism for all lanes, but the other lanes want to learn of a broken connection. |
| Number the session's messages, and continue on a new stream | Chosen. It costs one copy and 4 bytes per message. |

- **Acknowledgements** ride on the next message. Separate ones would look like a cancellation to a running statement. A
  streamed result is instead bounded by flow control, so the owner keeps its last 1.5 MiB, for up to 5 s.
- **A stream that the server does not know** may have run and ended, so its outcome stays unknown. A transaction
  therefore counts its changes. If the carried count equals the gateway's, the lost request never touched it.
- **A reset connection** still ends its sessions at once. The owner cannot tell it from a dead gateway, whose locks
  others are waiting for.
- **A connection is stalled** after 750 ms of silence with open streams. That time adds up across streams. Otherwise
  sessions that left for a relay after 0.6 s would return to a silent connection that looks new.
- **A hand-over report** that times out is repeated through another of the account's servers.

One wrong guess: the gateway had not missed a takeover. Every path after a route change already ended within 300 ms.
