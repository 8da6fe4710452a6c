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

The cost is accepted because the alternative is a wrong answer under default settings.
