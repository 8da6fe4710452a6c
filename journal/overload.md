# Overload

## Problem

At 150% of capacity, goodput fell to 43-60%, and pages stayed slow for over 20 s afterwards. Every connection was admitted, so thousands of
pages shared the CPU and all of them were late. With `sql.max_connections = 256`, goodput was 92%.

## Options

| Option | Result |
|---|---|
| A limit on open sessions | No number fits both pools of idle connections and pages |
| Refuse statements | An error in the middle of a page wastes the work before it, and applications do not retry |
| A deadline for each login | Accounts take turns, so a pool of workers on one busy account waits longest although its backlog is bounded. It would get errors at 100% load. |
| One login for each iteration of a loop, and a limit on the total backlog | Chosen |

At first an iteration lasted as long as the runnable sessions needed, so the rate of admission fell as they accumulated. Once loops kept their
iterations short, that signal was gone. A login now also waits while the loop's estimate of its backlog is 600 µs, about 20 sessions.
A loop that established sessions keep busy still admits a login every 4 ms.

Refusals happen when a login arrives, after 3 s above the limit. So 20,000 connections that open at once are all served.
The limit of 400 ms is what 30% of spare capacity clears within 2 s.

Statements that run long leave the loop for worker threads, so this does not notice an overload that consists of them.

## Measurements

`bench/run overload --cpus 1 --scale 0.5`, on a machine that other work kept busy. The capacity varied from 1,557 to 2,482 pages a second between runs,
so these figures are rough.

| | Goodput | Normal after | Role changes |
|---|---|---|---|
| `fa871b1`, one run | 12% | Not within 10 s | 0 |
| With the queue, three runs | 80%, 88% and 101% | 1.25 to 4.75 s | 0 |
| The same after loops began to schedule by urgency, three runs | 8 to 10% | Not within 10 s | 0 |
| With the test of the loop's backlog, one run | 81% | 1 s | 0 |
