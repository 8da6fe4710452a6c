# Latency beside an abusive tenant

## Problem

T7 allows the neighbours twice their usual p99. [commit-path-speed.md](commit-path-speed.md) measured
it below SQL. `bench/run abusive-tenant` does so through SQL, at 20,000 commits/s with one copy, while
32 connections of one account scan 300 MB or insert 200 kB per statement.

| p99, ms; one run each | Alone | Beside scans | Beside inserts |
|---|---|---|---|
| Before, with unpinned loops; 12 s | 3.26 | 9.87, at 9.9 GB/s | 16.3, at 115 MB/s |
| Pinned loops; 9 s | 1.62 | 11.2 | |
| Also yielding, and the limit on large commits; 9 s | 2.05 | 5.68 | 3.18, at 41 MB/s |
| All changes, `4d21f36`; 12 s | 1.79 | 2.64, at 4.5 GB/s | 2.57, at 40 MB/s |

The last run has ratios of 1.5 and 1.4. Two copies were not measured.

## Changes

**Yielding** (`f0f678c`). Scans keep every loop from sleeping, so the WAL's thread, which wakes three
times for each sync, could wait for the kernel's next tick each time. A loop now yields its CPU after
each time slice of a long statement. The scans did not slow down: 28 per second became 34. An `INSERT`
of many rows also checks its time slice at each row; that was not timed alone.

**Eviction from the range cache** (`3c07711`). Stalls of 15–25 ms remained. The profile showed the
neighbours reloading their pages, and loops sleeping on the cache's locks. Eviction took one page from
each account in turn, whatever its size, and the thread that began it continued until all threads'
inserts were covered. Now the largest account loses pages, and an insert does bounded work or is
dropped. The scans' own rate halved, probably because the neighbours now keep most of the cache.

**A limit on large commits** (`9fda1d2`). Each byte is written to the WAL, a change log and at least two
SST files, and at 115 MB/s all accounts are checkpointed every 2 s instead of every 30. While other
accounts commit, one account's commits of 16 KiB or more now get 32 MiB/s. The price is that an import
into a busy server is about three times slower; `limits.large_commit_rate = 0` restores it. A run with
8 MiB/s was spoilt by the host. Small commits are never delayed, and no commit for more than a second,
so a flood of small commits, or transactions of many megabytes, are not covered.
