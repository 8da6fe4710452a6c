# Asking peers before a member is displaced

## Problem

etcd can be started from [an old copy of its files](bugs/restored_etcd_frees_name_of_absent_account.md). A standby that was
removed while it was cut off then finds itself in the record again, and takes over without the later commits. The witness knows
better, but reported that only if it reached etcd first, and only if it also held a full copy. The mirror case was not recorded:
a replaced owner finds itself in the record, removes its standby, and serves.

## Invariant

A write that displaces a server as the owner, a standby or the witness reaches only an etcd process whose state has been compared
with what that server has seen. If that server is silent, or has a new disk or an old image, the comparison is with each of its ring successors that answers,
because it chooses its witnesses and standbys among those.

## Design

Each server answers `cluster.v1.seen_state` from memory, so it needs no access to etcd for that. The answer has its highest revision,
the revision of its registration, and the newest account record that it holds or witnesses. If the directory lacks one of
these, the server that asked marks it for a rebuild.

A comparison holds until etcd restarts, and a restart raises the Raft term. Its result is a `TermCondition`, which the etcd client
checks once on each connection before it sends such a write. A restart ends every connection, so even a write that was decided before the restart
cannot reach the new process.

Every server asks the peers of its links as soon as it sees a new term. So an ordinary takeover asks nobody, and costs one more
read of etcd on each connection. Only if the owner was lost before that, the takeover waits up to `standby_timeout` for the owner and four
times as long for silent successors. Both waits [overlap](waiting-clients.md), and that read is now made in advance.

| Option | Verdict |
|---|---|
| Ask before every takeover | Each silent peer would add its timeout, as after the loss of a zone. |
| Compare only the highest revision | Any writes to the old copy, such as the standby's own registration, raise its revision beyond the peer's. |
| Compare only the term | Files from term 5 start in term 6, which a standby may have seen before the restore. The condition therefore includes a registration that was written in that term. |
| Ask all servers | 400 TLS handshakes during a failover [cause false takeovers](bugs/handshakes_cause_false_takeovers.md). |

## The independent check

It lost commits in five of six variants of the first version. A restarted witness had forgotten its record, which is now read from its label.
A later owner that returned with an empty disk removed itself, and no server was asked about that.

## What remains

The displaced server and all of its successors that saw the later state are silent. That includes every cluster of two servers.
The asking server has then received the same messages as if the displaced one had died during a restart of etcd. Only a takeover that
then always waits for an operator would prevent the loss. It is detected when the silent server returns: its copy is set aside, and
`status` reports it.

A witness without CPU time counts as silent. `test_witness_prevents_an_outdated_copy_from_serving` failed once on a machine whose processes stalled
for seconds: the standby took over. A pause of the witness for 4 s gave the same log in 2 of 2 runs, and the test passed in 15 of 15 without one.

The simulator's directory has no terms, and the model's never loses a write, so `tests/integration/test_directory_rollback.py` checks this on real processes.
