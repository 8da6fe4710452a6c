# Locks, write sets, and carrying transactions across a move

## Carrying open transactions

**Problem.** A fence that waits for open transactions makes the write stall as long as the longest
of them. A fence that aborts them shows errors to clients that never retry.

| Option | Stall | Cost |
|---|---|---|
| Wait for transactions, with a budget | Their length, or no cutover at all | |
| Wait for running statements, carry the rest | The longest statement, lock waits included | A second mechanism to interrupt lock waits |
| **Wait only for calls in progress, carry everything** | Microseconds | An interrupted statement runs twice |

The last was built; the others were not measured. It turned out to be the simplest, because a
statement must be able to roll back anyway. The export just stops at the statement's start, and if
the move is aborted, the statement continues and never knows.

A carried snapshot may be older than the files that the destination copied. Shipping old versions
would make every copy larger for a rare case. The change logs already hold before images, so the
destination overlays those on first use. The same mechanism later bounded the memory of idle
snapshots: beyond a budget they are simply released.

## Write sets

A write set is the engine's memtable, with each write numbered by the bytes written before it. A
savepoint is such a number, and a rollback pops newer versions. Spilled runs keep all versions, so
rolling back into one only lowers the number up to which it is read. Drops and annotations are keys
in a reserved space, and so need no rollback, spill or export code of their own.

A 1 GB insert of 5 million rows in one transaction, through commit, took 20-24 s and raised peak
resident memory from 48-49 MiB to 90-94 MiB (two runs; see `bench/engine/transaction_benchmark.cpp`).
Runs are never merged. At the 16 GiB limit a lookup would test several thousand Bloom filters; that
was not measured.

## The lock table

Thousand transactions per second on one account, 8 threads, 256 sessions, durable, without SQL or a
network; lowest to highest of three runs, on a shared machine with a load average of 10-15. Each row
adds to the one above.

| | Point reads | Updates of random rows | Updates of one row |
|---|---|---|---|
| One table under a fiber mutex | 1,318-1,446 | 105-124 | 17-28 |
| A spin lock instead | 539-740 | 102-109 | 20-23 |
| Prefer a waiter on the releasing thread | 578-652 | 101-135 | 59-75 |
| Metadata locks in per-thread lists | 1,032-1,337 | 114-123 | 58-64 |

**One hot row.** Releasing locks at sequencing removes the sync from the critical path, which left
the hand-over: waking another thread for each commit. Handing the lock to a waiter on the same event
loop, at most 16 times in a row, tripled the rate.

**Wrong guess:** that the spin lock would be faster. It halved point reads. The mutex had another
fault: it wakes one fiber, and if that fiber's loop is busy, all other waiters stay asleep. In a
first version of the benchmark whose fibers never yielded, this left one thread of eight running, at
324,000 reads/s. The spin lock stayed for that reason, and plain reads were taken off it altogether.
That only returns to about the mutex's rate. What remains, by profile, is other shared cache lines:
the account's lock, the snapshot's lock and reference counts.

**Gap locks.** A scan that waited for every exclusively locked key in its range would deadlock with
an insert that holds its key and waits for that scan's gap, which InnoDB does not do. Scans
therefore wait only for keys whose insert has passed the gap check.
