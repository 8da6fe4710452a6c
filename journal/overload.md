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

## The load generator's start

On an idle machine, goodput was 71%. The benchmark's 6,000 client threads waited for one event, and then contended for its spin lock. In one run on a busy machine, no page started for the first 17 s of the 20.
Each client now has its own event, and the benchmark reports the offered load. All figures above include that defect to an unknown degree.

Five later runs with 2 CPUs, at load averages above 100, had a goodput of 53 to 125%, since the capacity itself varied by a factor of two. They show two losses:

| Loss | Size | Why it stays |
|---|---|---|
| A refusal costs 15 to 25% of a page: an accept, two sends that each wake the client, and a close | At 150%, the server can then serve 83 to 91% | A refusal before the greeting would be cheaper, but the account is not known yet, so one tenant's flood would refuse its neighbours |
| Pages that are served after over 2 s | 5 to 22% of those served, most in the first seconds | They queue during the 3 s before the first refusal. A shorter time would turn short bursts into errors, which applications do not retry. |

On an idle machine, one run of `36ca71f0` offered 150% of 2,708 pages a second, served 71%, and had a goodput of 65.5%. It was normal after 1.25 s, without a role change.
So the generator's defect did not cause the miss, and the cost of refusals in the table explains only about half of the unserved share. The rest is not explained, and no profile was taken on that machine.
The target of 90% is **missed**, and the server's admission is unchanged.
