# CPU cost of a statement

## Problem

At `8602d3f`, an autocommit write through SQL took 72 µs of CPU on an idle machine, and a transaction
of five statements 235 µs. The targets needed 20% and 7% less. The work below SQL is in
[commit-path-speed.md](commit-path-speed.md).

The server was the limit: its 7 CPUs were 96–99% busy, and the load generator's 35–50%. The profile
was flat:

| Share of the server's samples | Autocommit | Transactions |
|---|---|---|
| `send`, which on loopback includes delivery | 21% | 29% |
| Of that, waking the client's thread | 8% | 11% |
| Background threads: flushes, compactions and disk reads | 15% | 4% |
| RocksDB point reads | 9% | 7% |
| Staging in the memtable | 5% | 6% |
| The largest single function of tenantdb | 2.3% | 3.6% |

A pointer chase shows why. On this virtual machine a load that misses the TLB takes 230–450 ns, and
34–340 ns with transparent huge pages. A commit therefore costs about 200 such misses, and a change
that removes one gains half a percent.

## Method

Compilers kept the machine's other CPUs busy throughout, and consecutive runs of one binary differed
by up to 60%. Two methods resolved smaller effects:

- **Switching within a run.** A temporary patch chose one of six variants every 50 ms, and summed the
  loops' CPU time and statements for each. Two such runs agree to about 3%.
- **Profile shares**, for changes that cannot be switched. Each figure is one profile of 5 to 8 s.

## Changes

Microseconds of the loops' CPU time per statement, by switching, in two runs of 10–12 s:

| Variant | Autocommit | Transactions |
|---|---|---|
| None | 69.4, 60.9 | 46.8, 48.4 |
| Prefetch of the next fiber's stack | 65.4, – | 48.6, – |
| Prefetch of its stack and working set | 65.5, – | 47.0, – |
| Replies in bursts of 32 | 68.6, – | 44.5, – |
| Bursts of 32, stack and working set | 66.4, – | 43.8, – |
| Bursts of 256 | –, 58.6 | –, 45.9 |
| Bursts of 256 and stack | –, 58.5 | –, 44.9 |
| Bursts of 256, stack and working set | 62.7, 57.2 | 43.0, 44.7 |
| Bursts of 256, also of receives, and stack | –, 57.4 | –, 44.6 |
| Bursts of 32, also of receives, and stack | –, 56.6 | –, 44.0 |

Bursts of 32 with the stack prefetch were kept; that exact pair was not among the variants. Longer
bursts delay replies for no clear gain.

The *working set* was a ring of 32 address ranges per fiber, to which the session, the catalog cache,
the lock table and the sequencer added themselves. The guess was 7%. It gained 0–2% over the stack
alone, for calls in a dozen places, and was dropped. So were bursts of receives, at 1–2%.

| Change | Share of samples, autocommit | Before | After |
|---|---|---|---|
| Point reads take blocks from the page cache on the loop, with `RWF_NOWAIT` | Futex calls | 7.7% | 0.9% |
| | `DiskSnapshot::get` | 13.8% | 10.5% |
| A flush prefetches each key's row cache set | Walking the frozen memtable | 3.0% | 1.3% |
| The allocator keeps freed pages for 15 s instead of 5 s | `madvise` and page faults | 2.0% | 1.2% |
| Range cache bounds with an inline prefix | `find_covering_page` | 1.5% | 1.2% |

The first "before" profile ran on tmpfs, where the WAL's thread sleeps more often, so it overstates
that gain. A profile of `8602d3f` on the disk had 2.5% in futex calls and 8.4% in `DiskSnapshot::get`.
The gain is thus about 2% or less, unless the data exceeds the block cache.

All changes together, thousand operations/s in three alternating runs of 6 s, with 7 server CPUs on
the busy machine. The second build also has that hour's unrelated commits.

| Workload | `8602d3f` | After |
|---|---|---|
| Autocommit | 67.3, 69.3, 65.3 | 88.2, 73.4, 69.2 |
| Transactions | 25.1, 21.1, 22.8 | 30.4, 25.5, 20.1 |

An earlier pair, with only the bursts, the stack prefetch and the page cache reads, and with the
profiler attached to the new build, gave 73.9 against 71.3 and 23.8 against 23.3.

## Not kept, and not tried

| Idea | Result |
|---|---|
| Transparent huge pages for the heap | One pair: 58.8 became 62.7, and 23.1 became 25.1 thousand/s. Left off: first touching a huge page took up to 4 ms, and idle memory would grow. |
| Link-time optimization and a static RocksDB | The build was abandoned unfinished; not measured. |
| Plans shared between databases | They already are; the plan cache was not prominent in the profile. |
| Unpartitioned filters for small SST files | Not tried. Filters are 2.8% of the samples. |
| Less frequent compaction | Not tried. It is 5–6%, and more files would slow point reads. |
| A limit on each account's background I/O, for the neighbours of a disk-heavy tenant | Not tried. The machine was too noisy to tell 2.3 times from 2. |

## Scans of wide rows

Copying rows out of RocksDB was only part of the cause. One scan could add just 16 MiB to the range
cache, even an empty one. Now a scan may also fill free space. Milliseconds for consecutive scans of
100,000 rows of 1.5 KB, alternately, in one run:

| Scan | 1 | 2 | 3 | 5 | 7 | 9 | 12 |
|---|---|---|---|---|---|---|---|
| Before, after a restart | 444 | 126 | 113 | 91 | 67 | 44 | 24 |
| After, after a restart | 498 | 16 | 17 | 19 | 23 | 23 | 24 |
| MariaDB, not restarted | 19 | 20 | 21 | 21 | 22 | 28 | 25 |

Each flush also emptied the account's range cache, so one write anywhere sent the next scan back to
RocksDB. Pages in which a flush writes no key now survive it; that change was not timed. A table
larger than the range cache was not measured, and should still take about 1.2 µs per uncached row.

## Memory after load

The row cache kept the entries of closed accounts, which could never be hit again. A sweep now frees
them. Resident MiB of the standard server with one copy, around 8 s of saturation, one run each:

| Build | Before the load | At its end | 90 s later | Of that, block cache |
|---|---|---|---|---|
| With the sweep | 33 | 1,129 | 499 | 420 |
| Also emptying the block cache once no account is open | 34 | 1,170 | 71 | 0 |
| The same with `narenas:4` | 33 | 1,094 | 67 | 0 |
| The same with `narenas:4,tcache_max:4096` | 32 | 1,164 | 66 | 0 |

The target of 40 MiB is missed by 31 MiB. The remainder is anonymous memory, probably the allocator's
metadata and partly used slabs; it was not broken down. The two allocator options were not kept.
