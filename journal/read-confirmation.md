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
- Writes in an open transaction were at first not confirmed, because that held row locks long enough to stall a simulated
  transaction for 2.6 s. Their replies can be stale too, so they now are, before they take their locks.
- Gateways have since [taken the round trip off the path](parallel-confirmation.md). The figures below precede that.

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
