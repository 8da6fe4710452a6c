# Suspected storage bugs

The independent storage check listed these without reproducers.

| Suspicion | Result |
|---|---|
| The blocking pool also deadlocks through `flush_mutex_` or the flush permits | Possible by reading. [The pool's fix](bugs/recovery_deadlocks_blocking_pool.md) covers every kind of wait. |
| A compaction's read error is not reported | True, and neither was damage that it found after an account's last flush. The idle check now reports both (`FileDamageTest.CompactionReportsAnUnreadableFile`). |
| Moved WAL segments lose `NOCOW` on btrfs | True by reading. The move now allocates them as the segment pool does. After a move to a btrfs loop device, `lsattr` showed the flag on every segment. |
| Accounts with idle connections stay open | True, and [fixed later](bugs/idle_connection_keeps_account_open.md). A session holds its account's `TransactionManager`, and so the engine. Checkpoints still flush the account; it keeps its descriptors and caches. 900 small accounts with one connection each held 1,802 descriptors and 174 MiB, sessions included. 30 s after the disconnects, those descriptors were closed. |
| One transaction over 13,000 databases takes 1.5 GB of disk | Each record lists all databases of its commit. Disk admission ignored those lists, and now counts them (`DiskFaultTest.DiskAdmissionCountsTheDatabaseListOfEachRecord`). The size stays quadratic, since a shorter list needs a new record format. |
| `no_standby` lasts 100 s after a write error | True, and not changed. Write errors alone removed no standby of two servers. One that was also paused for 2 s was removed, and came back after 101 s, when its disk had had the 100 samples without an error that a recovery needs. Commits continued, and `status` showed both problems. |

## Leads of the check of `c7f2cd31`

| Suspicion | Result |
|---|---|
| Writes are torn or reordered below the file system | Not run on a real device, because the test machine's kernel has no device mapper. The simulator keeps or loses each unsynced sector and directory change by itself, and `WalTest` tears and damages groups. A disk that ignores `fdatasync`, or damages synced sectors, is outside the documented assumptions. |
| A `file:` archive below `shared/` is deleted at a start | True, and [fixed](bugs/wal_directory_inside_shared_deletes_wal.md). |
| A witness's backlog files are read only at a takeover | True, and [not changed](replication-leads.md): the damage is then reported, and never served. |
| A quarantined copy keeps whole shared files | True, and [fixed](bugs/quarantined_copy_keeps_shared_file.md), also for witnesses' logs. |
| Closed copies' pending files are not counted against the inodes | True. A flush at a tail's expiry now [reserves blocks and inodes](bugs/flush_of_small_tails_fills_the_disk.md), or waits. |
| After a crash, all tails expire in one checkpoint | True: with 25,000 copies it lasted five minutes. [Fixed](bugs/stop_waits_for_expired_tails.md). |
| A standby that was never opened cannot serve on a completely full disk | True, and [fixed](bugs/copy_without_directory_cannot_open_on_full_disk.md). |
| A `DELETE` after many kills [once got error 1021](bugs/kill_fails_without_wal_space.md) | Not reproduced in 10 more runs at a load average of about 100. Kills can no longer cause it: the limit of deletions excludes their allowance, and the WAL creates no spare from the margin. |

## Suspected bugs in operation

| Suspicion | Result |
|---|---|
| A restore from a quarantined copy includes commits in doubt | True, and necessary. With etcd and the standby paused, the owner was killed during a commit and its `MANIFEST` damaged. The client got error 2013, and the restore had that commit. The WAL records a decision only in the next entry, so an acknowledged last commit looks the same. An owner without a standby commits both kinds too. |
| `restore --in-place` to before a `REPAIR TABLE` | The stale values return, as the requested state has them. `CHECK TABLE` reports them again, and a second repair and `verify` pass (`test_in_place_restore_undoes_a_repair`). |
| `log show` refuses a quarantined last copy | True, and not changed: decoding needs the table definitions, which are in the damaged engine. It now fails at once and names the way around, since a restored account shows the same commits. |
| A server's certificate expires | `status --check` failed from that second on. A gateway's new logins worked for about 44 s more, and then got error 1053. The open replication links stayed, so no standby took over. After a renewal and a restart, no commit was missing, with one expired server and with all three. An exit at the expiry was rejected, because certificates that were issued together would stop every server. |
| Idle admin, peer or metrics connections reach `vm.max_map_count` | About 19,000 connections to each port in turn gave at most 36,250 of 65,530 mappings, and failed no commit. The limit of 20,000 descriptors allowed no more. Every listener has the [bound on fibers](bugs/relayed_sessions_exhaust_mappings.md). |
| SIGTERM during a statement that cannot be killed | The owner stopped within 0.8 s during `SLEEP`, and during `DATE_FORMAT`, `LIKE`, `LOCATE` and a `uca1400` comparison of 8 to 60 MB. |

## Checksums that a wrong before image has damaged

An account that `f901cce` had damaged by a table swap and by a negative zero was opened with the new build.
`snapshot create`, `restore` and `move` succeeded, because they check blocks and records but no checksums of
spaces. Dropping a space subtracts its stored checksum, right or wrong, so copying a table, or renaming the
tables into a new database, repairs the state. `verify` passed once `log discard` had run on both copies.
`docs/operations.md` has the steps.

## Moves at full size

These ran on `380a304`, on one machine of 32 CPUs beside other builds and tests.

`PYTHONPATH=tests /usr/bin/python3 -m faults.small_disks DIRECTORY` puts three servers on ext4 loop devices of 1.5 GB, and
moves fifty accounts at once to one that has 525 MB free. The moving accounts and each server's residents commit
1,000 times a second. Both runs had 80 s of load. The errors once seen on `f901cce` did not appear.

| Copies | Completed moves | Refused for space | Commits | Client errors | Least free space |
|---|---|---|---|---|---|
| 2 | 41 | 9 | 320,193 | 0 | 214 MB |
| 1 | 22 | 28 | 320,197 | 0 | 214 MB |

`bench/run move --repeats 1` offers 3,000 transactions a second to the moving account, and 17,000 to its neighbours.
Every move completed. The stall counts from a transaction's scheduled time. In the first two runs it is as long between
moves as during them, so the default of 32 connections did not sustain the rate there; those runs say nothing about P3.

| Options | Moves | Median duration | Median write pause | Longest stall in a move | Between moves |
|---|---|---|---|---|---|
| `--cpus 3` | 10 | 6.0 s | 3.0 ms | 29,386 ms | 29,417 ms |
| None | 6 | 2.4 s | 3.3 ms | 5,748 ms | 5,612 ms |
| `--connections 256` | 6 | 2.8 s | 3.6 ms | 526 ms | 805 ms |

`test_small_disks.py` and `test_hot_tenant.py` in `tests/integration/` are small versions, without a bound on the stall.
