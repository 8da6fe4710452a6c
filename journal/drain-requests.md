# What moves and drains ask of etcd

## Problem

In the fleet of 402 servers, draining ten dense servers took 38 s against a limit of 4.3, and a small move 0.59 s against 0.05.
etcd costs 0.6 to 0.8 ms of CPU time for each request there, almost whatever its keys. `bench/drain.py` counts the requests on one machine.

## Invariants

| Change | What must hold | Why it does |
|---|---|---|
| A new candidate reads no record | No server follows, or creates a copy for, a record older than one that it has known | A running controller compares with its own record. A finished one raises `forgotten_revision` to every revision that the process has seen, and earlier processes wrote before this one's incarnation key. Any record up to those revisions is still read, and so is one of another generation. |
| The standby's process is a condition of its publication | No copy is published by what a replaced process has acknowledged | The write compares the incarnation key with the link's. The earlier read left a gap before the write. |
| The write that stores a hand-over names the next candidate | Commits depend on a third copy only after the directory has accepted a write | They do not wait for a candidate, and its promotion follows that write. |
| Writes of idle accounts wait up to 25 ms | No commit waits for such a write | Takeovers, removals and confirmations are never deferred, and they and the writes of accounts in use come first. |

No stored format and no message changes.
