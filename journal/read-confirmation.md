# Reads without a clock

## Problem

An owner answered reads for as long as its own clock said that its lease held. A test stopped the process and all
its clocks for 2 s, as the suspension of a virtual machine can. The standby took over and committed a write, and the
resumed owner then answered 20 of 20 reads with the old value. The lease also made up 0.9 s of each failover.

## Options

| Design | Stopped clocks | Takeover after a crash | Cost to reads |
|---|---|---|---|
| Long lease, until `0127ae0` | Stale reads | 0.9 s | None |
| Lease, and a supervisor that proves a process's exit | Stale reads | At once, but a lost machine still costs the lease | None |
| Another local clock, such as `CLOCK_BOOTTIME` | Stale reads, since a hypervisor can stop them all | 0.9 s | None |
| Confirm each read with the standby | Safe | At once | A round trip |
| Confirm, and reuse the answer for 20 ms (`read_lease`) | Stale reads for up to 20 ms | 23 ms later | Almost none |
| Reuse the answer only if a forwarding gateway's clock agrees | Stale reads if both are suspended together | 23 ms later | A round trip for direct clients |

Confirmation is the default, because it is the only design that is safe without an assumption about the machines. The
short lease is a switch for operators who know that theirs are never suspended.

The gateway's clock was not built. It narrows the fault but does not remove it: two guests of one hypervisor stop
together, and a server cannot tell whether its gateway is one. It also does nothing for clients that connect to the
owner. Whoever accepts such a risk gets more from `read_lease`.

## Details

- A confirmation asks about one feed, not about the link, because a standby closes feeds one at a time.
- It has its own connection for each event loop. On the link it would wait behind other accounts' records, and a
  shared connection would cost two thread wake-ups.
- A read waits before it executes. Waiting afterwards would hide at most the execution time, about 10 µs for a point
  read, and every place that sends rows early would need a check.
- Writes in an open transaction are not confirmed. A simulation that did confirm them, with round trips of up to 20 ms,
  held row locks long enough to stall a transaction for 2.6 s.

## Cost

`bench/run standard --copies 2 --seconds 6`, 8 CPUs for each server, 64 connections for page loads, alternately. The
hypervisor withheld CPU time in the runs marked with an asterisk.

| | Lease (`0127ae0`) | Confirmation (`60cefc6`) |
|---|---|---|
| Page loads/s | 15,416\*, 16,485, 9,380\* | 4,566\*, 8,872\*, 10,106 |
| Transactions/s | 29,077\*, 37,608, 29,258\* | 35,506\*, 25,333\*, 38,100 |

Writes pay nothing. A page has twelve confirmations and loses 39%. The estimate had been 5 to 10%, from batches of
eight. It was wrong because a loop with eight connections rarely has more than two requests ready, and because a send
that wakes another CPU of a virtual machine costs about as much as the read: `send` was 52% of the owner's profile, over
half of it in the wake-up.

The cost is mostly latency, so it shrinks with more connections. Page loads/s of `bench/run pages --copies 2 --cpus 2
--scale 0.05 --seconds 5` on one 8-core virtual machine, in three alternating rounds. The gateway shares the clients' CPUs.

| | 16 connections | 128 connections |
|---|---|---|
| MariaDB | 1,665, 1,914, 1,624 | 1,590, 1,356, 1,279 |
| Direct | 2,177, 2,516, 2,174 | 2,617, 3,103, 2,665 |
| Direct, `read_lease = "20ms"` | 3,384, 4,299, 3,390 | 3,151, 2,847, 3,056 |
| Gateway | 969, 1,672, 1,449 | 2,162, 2,418, 2,389 |
| Gateway, `read_lease = "20ms"` | 1,679, 2,371, 2,558 | 2,910, 3,018, 2,784 |

With eight connections for each CPU, confirmation takes this machine from 2.0 to 1.3 times MariaDB, below the target.

`experiments/confirmation_batching.patch` delays a loop's confirmations until it is idle. With 16 connections, six runs
gave 2,164 to 2,966 pages/s without it and 1,921 to 3,035 with a limit of 150 µs; 50 and 400 µs were no better. That is
within the noise, so it is not in the product.

The cost is accepted because the alternative is a wrong answer under default settings.

## Cheaper confirmations

On 2 CPUs, a page made 13 sends, 8 wake-ups of another CPU and 3 polls with one copy, and 23, 18 and 15 with two. So a
packet carried 1.2 confirmations. Waking a halted virtual CPU was 28% of the owner's samples, the rest of `send` 22%,
SQL 13%, and accept, login and close together 7%. The confirmation's own code was 1%.

`bench/run pages --scale 0.2 --connections 64 --seconds 3`, 8 CPUs for each server, the mean of two runs:

| Variant | Pages/s | Standby's CPU µs for a page |
|---|---|---|
| One copy | 17,310 | |
| Two copies | 9,794 | 302 |
| All streams on one loop of the standby | 9,081 | 125 |
| One packet in flight for each loop | 8,580 | 237 |
| Both | 8,138 | 118 |
| Every loop polls for 200 µs before it sleeps | 10,330 | 686 |
| Polling, and one packet in flight | 10,620 | 488 |
| Polling, and all streams on two loops | 10,848 | 203 |

With 2 CPUs on two noisy machines, as the median ratio to the unchanged server over seven alternating rounds:

| Variant | 16 connections | 64 connections |
|---|---|---|
| One copy | 2.10, 2.26 | 1.48, 1.20 |
| *chain*: fibers that wake each other run without a poll in between | 1.02, 1.04 | 1.07, 1.00 |
| *defer*: confirmations wait until the loop is idle | 0.90, 0.99 | 0.90, 1.04 |
| *chain*, and one loop of the standby polls | 1.29, 1.55 | 1.17, 1.15 |
| Also *defer*, and the owner polls | 1.41, 1.37 | 1.03, 1.11 |

Larger batches lose in latency what they save in sends. Only a standby that is awake gains, so the product has the fourth
row, with one such loop for four of the owner's. That loop polls only above 2,500 packets a second, and yields meanwhile.

On 8 CPUs, alternately with its parent: 10,260, 9,768 and 8,757 pages/s against 8,476, 6,851 and 7,661. Only the first pair
had no steal time.

A real standby has clients of its own, and a confirmation then waited behind them. With 256 of those on 2 CPUs, running the
standby's confirmation fibers first gave 1,915 pages/s (1,762–2,217) against 1,013 (729–1,247), in five alternating rounds.
Doing the same on the owner gave 1,924, and was not kept.

Not built, with the gain that the profile allows:

| Option | At most | Why not |
|---|---|---|
| Authenticated datagrams | About 10%: half of each confirmation's kernel path | A second transport, with its own keys, retransmission, firewall rule and simulation |
| Execution during the round trip | The 13% of SQL, and only while the loop has no other work | Every path that sends rows would need a check |
| No confirmation at the login | 3% | A replaced owner would accept an old password |
| One accepting loop for each CPU, and a cheaper login | Part of 7%, most of it in the kernel | |
