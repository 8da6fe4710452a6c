# Statements that are running at a cutover

## Problem

A cutover restarts each statement that locks or writes. The restart forgot everything: with a move every
0.3 s, an update of 1.2 s neither finished nor timed out, and a restarted `INSERT … SELECT` used up a
`SMALLINT` key. A read that stayed on the former owner was in no process list. A read that needed a
temporary table after its first row, and a statement that changed both a table and session state, failed.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a long write finish? | The first move restarts it. It then defers further cutovers for four times the time that it has lost, and at least 5 s. | Carrying the executor's state: every operator would need a serialized form. Making every move wait for running writes: an import would hold a move for good, and an operator who must empty a server would wait for an hour's `ALTER TABLE`. |
| Do lock waits defer a cutover? | No. They lose no work, and carry the time that they have waited. | The holder may be an idle client. |
| Its ids? | The restart takes the same ranges, if the counter is the same instance in memory, which moves carry. | Always: after a failover, another statement may have got an unreserved range. |
| A statement that ends in two transactions? | The fence first closes an outer gate that only such statements enter. | Holding the main gate through the commit's sync would stall every writer for it. |
| The process list and `KILL`? | The gateway's report of its pending sessions describes them, and the reply carries the orders. | Asking the former owner: it may be paused, and the account may have moved again. |

The price of the first choice is that one move can double a long statement's time, and so push it past
`max_statement_time`.

## What the random scripts found

`test_running_statements.py` runs one script on a resting account and on one that moves without a
pause, and compares every reply. Four of twelve seeds differed at first, because restarts still skipped
ids of temporary tables. A directed test found that a lock wait's earlier time counted twice against
`max_statement_time`.
