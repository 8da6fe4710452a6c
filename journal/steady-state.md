# Throughput in the steady state

## Problem

At `a973d56`, autocommit writes were 4.5 times MariaDB's and transactions 2.9 times, against targets
of 5 and 3. [statement-cost.md](statement-cost.md) has the earlier work. A profile of 8 s of
autocommit on 8 CPUs, at about 70 µs per commit:

| Share of the server's samples | |
|---|---|
| `send`, of which 8% wakes the client's CPU; `recv` | 21%; 3% |
| Flushes, compactions and change log writes | 15% |
| RocksDB point reads, at about 19 µs each | 11% |
| Staging in the memtable; applying | 5%; 5% |
| The check for a duplicate key before an insert | 2.4% |

The kernel's network path alone limits 8 CPUs to about 480,000 statements/s. The rest is flat, and
mostly the first access to each of an account's structures.

## Method

The host took CPU time in bursts, and consecutive 4 s runs of one binary gave 110,000 and 148,000
commits/s. So the variants ran as separate servers with their own clients on the same CPUs, and
`SIGSTOP` and `SIGCONT` gave each 100 ms in turn. Noise then affects all alike, but each variant
runs for only 5 to 12 s, and latencies mean nothing. Each figure below is one such run, and
differences under 3% are not established. Figures marked * are from runs that were suspended for
most of their time, and cover about a second per variant.

## Changes

| Change | Autocommit | Transactions | Other evidence |
|---|---|---|---|
| The end of a table stays cached across a flush (`4c3b727`) | +3% | +1% | Duplicate check: 2.2% of samples, then 0.9% |
| An account's connections share few loops (`4018da4`) | +2%, +7% | +4%, +17%* | Measured before it was restricted to saturated loops |
| Read-ahead into the row cache (`94c1375`) | Not timed alone | | With the first row and `1a975f0`, on an idle machine, medians of three 8 s runs: 130,000 to 140,000 and 39,700 to 45,200, with overlapping ranges |
| The memtable's hash index grows in steps (`1a975f0`) | Not timed | | Removes a pause of the sequencer that grows with the memtable |
| A row cache of 512 MiB instead of 256, and simpler linking of small write sets (`8fd8b7d`, `a3ca19f`) | −3% | −7%* | Point reads and read-ahead: 7% of samples in the first 30 s, as before. Kept for longer runs, where a gain is expected but **not shown**. |
| Read-ahead evicts nothing (`4d21f36`) | Not timed | | Read-ahead had been 3% of samples over 30 s |
| A finite decay time for jemalloc (`612344c`) | Not timed | | Its thread used 0.09–0.13 cores, then 0.03 or less |

**Affinity.** Connections report their load every 200 ms, and rendezvous hashing with bounded loads
selects their loop, so one busy account still spreads over all loops. The guess was 30%, from the
measurement below SQL; through SQL, the kernel and each connection's own state dominate. Below
saturation, gathering a busy account would only lengthen one loop's queue, so nothing migrates there.

**Read-ahead.** Accounts close after 30 s of idleness, so their rows are often cold, whereas InnoDB
caches whole pages. Caching a page of the range cache instead would not help: a flush drops every
page with a write.

## Not kept

| Attempt | Autocommit | Transactions | Why not |
|---|---|---|---|
| Link-time optimization, `-fno-plt` and a static RocksDB | +1% | +6% | Each of about 20 test executables would need its own optimizing link |
| A static RocksDB alone | −1% | +3%* | No gain, and the simulator replaces two of its symbols |
| `MALLOC_CONF=thp:always` | −1% | +7% | Idle memory, and long page faults at any load |
| `MADV_COLLAPSE` of memory that is 75% resident | +1%, +10% | +12%*, +15%* | jemalloc would never return the pages that only the conversion made resident |
| The same for fully resident memory, under saturation only (`4517526`) | Not timed | | It covered 366 of 2,352 MiB after 20 s; allowing 6% of holes did no better |

Huge pages remain the largest known gain, of about 10%. They need an allocator that manages them.
io_uring was not tried: entering the kernel is under 1% of the samples. Nor was a change to the accept
path, which is 1.7% of the samples of page loads on 8 CPUs; 16 CPUs were not profiled.

## Data larger than memory

Page loads were level with MariaDB's. With 51 million rows, the Bloom filters alone are about 128 MB,
of a block cache of 170 MiB. The last level now has none (`46aa793`). On 12.8 million rows with 64 MiB
of cache, in two alternating pairs of 6 s on a busy machine, 3,169 and 4,156 pages/s became 3,687 and
4,889, and read calls per page fell from 15.8 and 16.5 to 14.0 and 15.1. The price is a data block
instead of a filter for a key that does not exist, as in a unique check on random keys; that was not
measured. A miss still runs its lookup twice, on the loop and then on a blocking thread.

## Open loop at 80,000 commits/s

The p99 had been 158 ms. One run of 25 s after these changes and the pinning of loops gave 15 ms, and
168 ms at worst; one of 18 s with the profiler attached gave 82 ms. No single cause was identified.

## The first query on an idle account

The slowest of 250 first queries took 36–48 ms, and in both of two runs the slowest three were accounts
26, 90 and 215. Those open the descriptors at which the kernel doubles the process's table. With
threads, that waits for an RCU grace period, and blocks every other `open` and `accept`. The server now
sizes the table at its start (`f556e61`). The slowest then took 15.8 and 16.4 ms on the busy machine,
with a median of 6 ms.

## Memory after load

| 100 s after 10 s of saturation, at `a973d56` | MiB |
|---|---|
| Resident | 86 |
| Of that, code: RocksDB 8.6, tenantdb 6, OpenSSL 4.6, others | 27 |
| Anonymous | 59 |
| jemalloc's metadata, not all resident: 102,000 unused extent records and 128 arenas | 33 |
| Live allocations, of which 8.5 in thread caches; the pages that hold them | 14; 38 |

The loops now flush their caches when the heap has halved (`2168ad1`). Two runs with a shorter idle
timeout then ended at 78 and 80 MiB, after peaks of 2.4 GB instead of 1.4; there was no run without the
flush. **The target of 40 MiB is missed.** Code leaves 13 MiB of it, and jemalloc never returns its
metadata, which grows with the peak. Memtables and caches would need their own mappings.

## Disk reads without a thread

With data larger than memory, page loads were still level with MariaDB's (1,819 and 1,892 a second on 4 CPUs). The disk
answered in 80 µs, but the server's CPUs were saturated: blocking threads had 30% of the samples, and waking them another
7%. A `preadv2` with `RWF_NOWAIT` that fails has already started the read, so the fiber now sleeps for 120 µs and repeats
its lookup, twice at most. io_uring would save the repetition only if RocksDB could suspend inside a lookup.

Alternating runs of 5 s in one server, on 25.6 million rows:

| | Pages/s | p99, ms |
|---|---|---|
| A thread for each miss | 2,541, 2,053, 2,283, 1,748 | 62, 67, 50, 86 |
| Point reads repeat on the loop | 2,257, 3,050, 2,854, 3,465 | 29, 19, 27, 18 |

Short scans then got the same path; before, they left the loop even for blocks in the page cache. That was not timed alone.

## Preempted requests on a saturated loop

With 2,500 accounts and 4,096 connections on 4 CPUs, the p99.9 was 5.2 and 6.8 s, and the slowest write took the whole run
of 8 s. An iteration then lasts tens of milliseconds, and ran only one of the requests that had used up a time slice. They
now get a fifth of each iteration. In three runs the p99.9 was 205 to 301 ms and the slowest write 393 ms, at 33,000 to
43,000 commits/s against 30,000 and 45,000.

## sysbench

`oltp_read_write` is the closest workload in memory: 1.4 to 2.0 times MariaDB on 4 CPUs. Of its samples, `send` has 26%,
range scans with their sorting 25%, point reads 7%, commits 5% and compaction 5%. We took the 15% inside the scans' cursor
for cache misses, and compared that share, relative to `send`, in one or two runs each. None of these was kept:

| Attempt | Cursor / `send` |
|---|---|
| Unchanged | 0.44, 0.52, 0.58 |
| Prefetching 12 rows ahead instead of 4, a page's first rows, and memtable values | 0.53, 0.53 |
| Also comparing keys by words instead of with `memcmp` | 0.56 |
| Also huge pages | 0.52 |

## Idle memory again

90 s after load, 63 MiB were resident: 30 MiB of code and constants, which the page cache shares, and 33 MiB of anonymous
memory. jemalloc reported 7.5 MB allocated in 18 MB of partly used pages, and 79,000 unused extent records, which it never
frees. Four arenas instead of 16 gave 62 MiB. Returning free pages right after the start changed nothing. Unmapping the
code would meet the target on paper and free no memory, so the server does not do that.

## Runs beside MariaDB

Operations per second in the three runs behind each median of [the manual](../docs/performance.md#other-workloads), and the
ratio of the medians in the same benchmarks at `699db64`, when the machine with 2 CPUs had less steal time.

| Condition | Load | tenantdb | MariaDB | Earlier ratio |
|---|---|---|---|---|
| 2 CPUs | Autocommit | 24,630–31,288 | 6,544–7,042 | 3.7 |
| | Transactions | 4,172–7,439 | 2,742–2,885 | 2.7 |
| | Pages | 1,320–3,979 | 1,372–1,793 | 2.0 |
| Gateway | Autocommit | 21,606–22,921 | 6,024–6,870 | 4.4 |
| | Transactions | 5,207–7,515 | 2,106–2,780 | 3.0 |
| | Pages | 893–1,731 | 1,322–1,570 | 1.1 |
| 2,500 accounts | Autocommit | 47,045–50,332 | 8,781–9,393 | 6.4 |
| sysbench | `oltp_read_write` | 3,219–4,425 | 2,046–2,247 | 1.8 |
| | `oltp_read_only` | 6,726–7,408 | 3,244–4,135 | 2.3 |
| One row | Autocommit | 11,555–13,141 | 1,023–1,258 | 12 |
| Slow syncs | Autocommit | 38,818–42,157 | 14,790–16,394 | 3.1 |
| | Transactions | 24,491–25,519 | 7,029–8,217 | 3.6 |
| | Pages | 7,748–9,600 | 3,557–4,445 | 2.2 |
| Larger than memory | Autocommit | 20,969–33,110 | 8,003–8,845 | 3.7 |
| | Pages | 2,310–2,966 | 1,679–2,038 | 1.3 |
