# Execution model

## Problem

Thread wake-ups take 25–44% of MariaDB's CPU time on the standard server, so a thread per connection
was out. The same commit, move and failover code also had to run in a deterministic simulator.

## Options

Only the last was built; the others were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| Callbacks on Boost.Asio, with protocols as state machines | A SQL executor waits for locks and disk deep inside recursive code. It would have needed threads after all. |
| C++20 coroutines | Every function from the executor down would be a coroutine, and RocksDB's callbacks cannot suspend. |
| One core per account, no locks | One busy account would be limited to one core, which loses to MariaDB on a single database. |
| Stackful fibers on one epoll loop per CPU | Chosen. Code stays in blocking style, and the simulator only replaces the scheduler. Protocol decisions are still pure functions (`cluster/ownership.h`). |

A statement costs one `recv` and one `send`. A short read means that the socket is empty, so the next
read waits for an edge without the `recv` that would return `EAGAIN`. Timers stay armed after a wait
ends, because nearly no deadline is reached.

In a profile of `bench/run autocommit` at 74,000 commits/s, the loops spent 21% of all samples in the
kernel, two thirds of that in `send`, which on loopback includes waking the client. io_uring could
save only the system call entries, so it was not tried.

## Measurements

Both ran on 8-vCPU virtual machines with 4 CPUs for the server, old and new alternately. The hosts
were noisy: differences under 20% mean little.

**Transparent huge pages** (`MALLOC_CONF=thp:always,metadata_thp:always`), `autocommit`, thousand
commits/s:

| Machine | Default | Huge pages |
|---|---|---|
| 1 | 47.8, 51.3, 42.4 | 48.4, 39.6, 48.8 |
| 2 | 35.7, 34.7, 40.8 | 41.7, 34.8, 43.4 |
| 3 | 37.6, 40.9, 41.5 | 45.3, 41.4, 44.2 |

The guess was 20%, from the flat, cache-bound profile. The mean gain is 4%, and 2 MiB pages would
work against the idle memory target. Left off.

**Scheduling of background threads**, `latency` at 12,000 commits/s, p99 in ms, one run each on nine
machines:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Default | 8.5 | 7.4 | 18.7 | 2.8 | 4.9 | 5.3 | 18.8 | 16.6 | 5.3 |
| Time slice of 0.3 ms for loops and the WAL | 5.6 | 3.1 | 13.4 | 2.4 | 4.7 | 3.2 | 786 | 17.7 | 10.0 |
| Nice 10 for the blocking pool | 7.1 | 4.0 | 13.4 | 2.3 | 5.2 | 3.4 | 161 | 19.7 | 6.1 |

Short slices were better on six machines and worse on three, where the host's noise was probably the
cause. That does not establish a gain. They are on because they cost nothing and, unlike a nice
value, cannot starve a flush that writers wait for.

## Idle memory

After load, the process kept 927 MiB for 90 s, because jemalloc returns memory only while it is being
called. With its background thread, one run of `bench/run idle --copies 1` gave 32 MiB idle,
1,295 MiB after load and 548 MiB 90 s later. The caches may hold up to 1 GiB; how much of the 548 MiB
they account for was not measured. The first query on an idle account took 5.5 ms at the median and
46 ms at worst, on a busy machine.
