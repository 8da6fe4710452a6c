# Suspected storage bugs

The independent storage check listed these without reproducers.

| Suspicion | Result |
|---|---|
| The blocking pool also deadlocks through `flush_mutex_` or the flush permits | Possible by reading. [The pool's fix](bugs/recovery_deadlocks_blocking_pool.md) covers every kind of wait. |
| A compaction's read error is not reported | True, and neither was damage that it found after an account's last flush. The idle check now reports both (`FileDamageTest.CompactionReportsAnUnreadableFile`). |
| Moved WAL segments lose `NOCOW` on btrfs | True by reading. The move now allocates them as the segment pool does. Not tested on btrfs. |
| Accounts with idle connections stay open | True, and not changed. A session holds its account's `TransactionManager`, and so the engine. Checkpoints still flush the account; it keeps its descriptors and caches. |
| One transaction over 13,000 databases takes 1.5 GB of disk | Each record lists all databases of its commit. Disk admission ignored those lists, and now counts them (`DiskFaultTest.DiskAdmissionCountsTheDatabaseListOfEachRecord`). The size stays quadratic, since a shorter list needs a new record format. |
| `no_standby` lasts 100 s after a write error | Not reproduced. By reading, peers avoid a disk for a minute after its last report as degraded. |

## Checksums that a wrong before image has damaged

An account that `f901cce` had damaged by a table swap and by a negative zero was opened with the new build.
`snapshot create`, `restore` and `move` succeeded, because they check blocks and records but no checksums of
spaces. Dropping a space subtracts its stored checksum, right or wrong, so copying a table, or renaming the
tables into a new database, repairs the state. `verify` passed once `log discard` had run on both copies.
`docs/operations.md` has the steps.
