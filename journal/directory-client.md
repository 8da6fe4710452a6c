# The etcd client

## Problem

Each cutover and each failover waits for one compare-and-swap (CAS) in etcd. Its usual latency is
part of the write stall, and its worst latency when one of three members fails must leave that stall
under 2 s. etcd's defaults work against both: an election takes 1 to 2 s, and a proposal that was
forwarded to a dead leader is dropped silently and fails only at the request timeout.

All figures are from one client that sends a CAS every few milliseconds to Debian's etcd 3.4.23 on
loopback, with mutual TLS. The 32-core machine was shared with builds (load average 15 to 37), so
compare only figures within one table.

## Losing the leader

Three members with a 300 ms election timeout. The table gives the slowest CAS of each run.

| Client | Leader killed | Leader paused |
|---|---|---|
| Tries the next member after an error | 5,627 and 5,645 ms | 8,010 and 8,014 ms |
| Also resends after 100 ms of silence, then at intervals growing by a quarter | 749, 413, 614, 411 ms | 601, 596, 596, 596 ms |
| The same over gRPC | 611, 407, 415, 622 ms | 592, 591, 597, 598 ms |

A short election alone is worth nothing: the request that matters is already lost by then. Failing
over on errors is no better, because neither a paused member nor a follower with a dead leader
produces one.

Resending is safe for a transaction with conditions, since a duplicate fails its compare. The price
is in the contract: "not applied" can be the effect of the caller's own first attempt, so callers
take their role from the resulting record. They must do that after a timeout anyway. A transaction
without conditions is never resent.

## JSON gateway or gRPC

The first client posted JSON to etcd's HTTP gateway, which needed no further library. The servers'
logs then showed 3 to 10 ms in the directory for each switch. Median latencies from a Python client
located the cost:

| Request | Median |
|---|---|
| `/version`, which skips the gateway | 1.07 ms |
| A read through the gateway | 2.25 ms |
| A write through the gateway; etcd reported 1.67 ms for its sync | 4.82 ms |

The gateway calls its own member over a second TLS connection. Speaking gRPC through nghttp2 removes
that hop. One member, alternating runs of 6 s:

| Client | Median CAS | p99 | etcd CPU for each CAS |
|---|---|---|---|
| JSON | 4.61, 4.38, 4.27 ms | 9.9, 22.5, 9.0 ms | 6.3, 6.0, 5.8 ms |
| gRPC | 2.68, 2.85, 3.06 ms | 8.1, 5.3, 8.2 ms | 3.3, 3.7, 3.4 ms |

gRPC stays; commit `a90795d` has the JSON client. What remains is mostly etcd's sync. A connection
carries one call at a time and connections are pooled, so a large listing never delays a CAS.

Under a whole fleet these resends overloaded etcd, so their delay now follows the measured latency;
see [fleet.md](fleet.md).

## What did not help

- **`--backend-batch-interval=2s`.** The guess was that etcd's backend commit, every 100 ms, causes
  the tail. The p99 of four runs was 9.0, 14.9, 9.2 and 7.3 ms with the default, and 10.9, 12.0, 8.3
  and 23.7 ms with the option.
- **`GOMAXPROCS=1` or `2`** for etcd, against goroutine wake-ups. The medians were 3.75 and 4.47 ms,
  and 4.41 and 4.04 ms, against 4.73 and 5.72 ms, with no better p99. That is too little to give up
  the cores that a large fleet needs.

## At 200 servers

200 server processes with one event loop each, one etcd member and 600 accounts, on the same
machine. One run.

| Measure | Result |
|---|---|
| `cluster up`, certificates included | 5.4 s |
| `status`, which asks every server | 1.2 and 1.4 s |
| `account list` | 0.06 s |
| `rebalance` | 127 moves in 4.6 s, all completed; a second plan was empty |
| etcd while idle | 5% of a core, 72 MiB |
| Each server while idle | 2.4% of a core, 30 MiB, 12 threads |
