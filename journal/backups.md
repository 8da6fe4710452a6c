# Backups and undrop

## Problem

A snapshot covered one account, and each one read all of it from its owner. Restoring to a time needed the
original's change logs, so it was impossible after the loss of a cluster. `account drop` was final.

## What an increment holds

| Option | Verdict |
|---|---|
| The files that the previous snapshot lacks | Compaction rewrites unchanged rows, and the two copies' files differ, so a failover or a move makes the next backup a full one. It also flushes every changed account. |
| Each database's change log from its last position | A restore must merge the logs again, and find the fragments of staged transactions. |
| **The account's record stream, as a standby receives it** | It is the same on every copy, its hash chain proves that it continues the backup, and a restore feeds it to the replica's own code. |

Only the last was built. Its cost is that a hot row is stored once for each update, which is also what
lets a restore reach every time.

- **Covered time.** A standby cannot say that nothing is newer: it may have been removed without knowing. So
  the owner supplies its clock and its last sequence, and the standby sends exactly that much. An owner can be
  replaced without knowing too, so the command reads the directory afterwards.
- **One index for each account**, not one for each run. A restore then reads one small file, commands for different
  servers share a directory, and an interruption loses one account's work. The cost is two syncs for each idle account.
- **Further snapshots** carry the retained history again, because a copy cannot be installed without it. The factor
  of four between changes and snapshot limits that overhead.
- **In place.** The scratch replay takes a staged transaction's writes from the live account, which may have removed
  them. So a backup is replayed in a temporary copy, whose label makes a restart delete it.

## Undrop

| Option | Verdict |
|---|---|
| Rename the account's record and suspend it | It stays replicated and drains like any other. But the role machine, routes and labels are keyed by name, and a rebuild would have to order renames. |
| Keep the copies in the store, and delete the tombstone to undrop | Tombstones would no longer be final, on which `directory rebuild` relies, and every reader of the store would have to skip such copies. |
| **Hard-link a snapshot before deleting each copy, and restore that** | The cluster's protocols do not change. The files are not re-replicated, and an undrop copies them. |

A server that was down during the drop also keeps its copy, which is outdated. Taking the longest copy among the servers
that answer would then lose commits silently. So the drop's transaction stores the last record, and only its owner
and standby count.

Before its snapshot, a copy commits its whole log, since a standby's last records may have been acknowledged. The
independent audit found that a replaced owner then acknowledged its own commits in doubt, which the undrop lacked. Those
clients now learn that the outcome is unknown.

`drop --purge` at first also purged an account that had been dropped earlier. With the name in use again, the same
command would have destroyed the new customer's account, so that is now `account purge`.

## Measurements

**Scaling.** Empty accounts on three servers of one 8-CPU virtual machine, three runs each, in seconds. Starting
the command takes 0.04 s.

| Accounts | `account list` | First backup | Second backup |
|---|---|---|---|
| 100 | 0.050, 0.046, 0.050 | 1.2, 0.74, 0.81 | 0.27, 0.23, 0.24 |
| 1,000 | 0.061, 0.052, 0.054 | 11.5, 8.2, 8.1 | 1.6, 1.8, 2.1 |
| 10,000 | 0.13, 0.16, 0.15 | 85, 101, 98 | 13.6, 14.7, 13.2 |

**Crashes.** The test that kills the owner during an in-place restore ran with 300 random kill times, a third of them
from a backup. It left the old state 224 times and the new one 76 times, three of those after the command had failed.

**Under load,** `bench/run backup --copies 2 --seconds 10 --cpus 3` on 8-CPU virtual machines. Every restore had equal checksums.
At 20,000 commits/s those machines were saturated even without a backup, so the nine runs show nothing: the p99 was
7.5 ms to 15 s without one, and 0.3 to 7.5 times that with one. At 7,500/s it was 9.3, 13.7 and 8.3 ms with a backup,
and 7.8, 13.3 and 8.8 ms without.

At full size, with 8 CPUs for each server on a machine with 32, at `df46b69`. The hypervisor disturbed both runs. Three
more were cut off by our own timeout before they printed anything.

| | First run | Second run |
|---|---|---|
| Commit p99 with and without a backup, ms | 8.4 and 11.1 | 7.9 and 5.4 |
| Longest wait during a backup, ms | 44 | 127 |
| First backup | 16.6 s, 879 MB | 15.7 s, 876 MB |
| Second backup | 5.8 s, 107 MB | 5.7 s, 103 MB |
| Backup without changes | 1.0 s | 1.6 s |
| `restore --all`, with equal checksums | 5.9 s | 4.9 s |
| Steal, CPUs | 0.97 | 0.35 |

A server's accounts are copied one at a time, so the first backup reaches only 55 MB/s. That was not profiled.
