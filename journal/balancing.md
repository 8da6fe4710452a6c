# Automatic balancing and CPU shares

Automatic balancing and the CPU limit of accounts are not in the product. The fair share of CPUs is. See [the removed features](removed-features.md).

## Problem

A server used 70 CPU-seconds in a minute while its peers used 1.3, and `rebalance` planned no move: it ignored CPU time, and ran only when told to.
Short statements shared a loop by connection, so an account took as much as it had connections.

## Who plans

**Invariant.** The balancer only starts ordinary moves. A wrong or outdated measurement costs a move, never a commit.

| Option | For | Against |
|---|---|---|
| One elected planner | It sees the true mean | An election, a lease, and loads of 1,000 servers and their accounts in one place |
| Loads in the registrations | No new message | They lag by 5 to 20 s, and each server would list them |
| **Each server for itself, against its eight peers** | No state but one key; 8 requests a server in 5 s at any size; most of those peers hold its standbys | Its mean is a sample, and several servers can choose one destination |

The destination settles the last point: the source sends a reservation with the highest load at which the move is still worthwhile, and the destination counts that account for two rounds.

## Why it does not oscillate

A move for one resource must leave the destination below the source's present load by a tenth, so the reverse move is not allowed. It may not raise a resource of a higher priority above 1.1 times the mean, so
the resources cannot undo each other. With one threshold of 1.3 times the mean, a relief stopped just below it, and noise then started 4 moves in ten steady minutes. So a relief of CPU time starts at 1.6, after three rounds in a row, and goes on down to 1.2. `BalancingPolicyTest` runs the policy on 1,000 servers until it is quiet.

## CPU limit and shares

The limit is a virtual clock for each account. If all waiting statements woke when the debt was paid, a thousand connections would start at once and delay the neighbours. So each reserves the cost of its session's
previous statement, which gives it a time of its own, and corrects that at its end and at each preemption point.

For shares, a fair queue in the event loop would cost every request a lookup. Instead the governor marks the accounts above an equal share five times a second, and their statements start in the queue that
long statements already use. That costs the others one load of a flag, and idles no CPU.

## Measured

`bench/fleet_operations.py balance --rate 150`, once, with 12 servers and 3 gateways on one busy machine. Three hot groups followed each other, and put a server at 2.9, 2.1 and 2.0 times the mean CPU time.
The busiest server was below 1.5 times the mean after 29, 8 and 10 s, with 21, 3 and 4 moves. Ten steady minutes then moved nothing, and no client saw an error.
The effect of CPU shares on a neighbour's p99 (`short_statements` in `bench/run abusive-tenant`) has not been measured.
