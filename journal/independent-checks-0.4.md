# Independent checks of 0.4.0

A model that wrote none of the code ran these on real processes, on one loaded machine, while the mechanisms were landing. The histories use the
recorder and checker of [the audit](promise-audit.md), with all its kinds of request, two gateways and three etcd members. They check P1 to P5,
exactly-once effects, reads and locks. P6 and P7 have the checks further below.

## Histories

| Commit | Cluster | Operations | Faults | Moves | Violations |
|---|---|---|---|---|---|
| `2bc6836c` | Two copies, a checkpoint every 100 ms, 1 MiB for open accounts | 428,645 | 26 | 318 | 0 |
| `3ebb1474` | One copy, with the archive | 634,433 | 51 | 461 | 0 |
| `3a8310a1` | Two copies, with history trimmed after 200 ms; partitions and pauses of an owner together with a gateway | 580,043 | 40 | 821 | 0 |
| `b4f72a23` | Three copies, with the archive | 793,763 | 48 | 1,092 | 0 |
| `c434b7c5` | An upgrade from `fa871b1`, with kills and pauses; one gateway stayed old | 240,137 | 11 | 268 | 0 |
| `c434b7c5` | A second server is killed, wiped, paused or cut off while the first is down | 581,898 | 40 pairs | 421 | 0 |
| `842ccf1f` | Two copies, defaults | 611,522 | 53 | 573 | 0 |
| `aaf79bb5` | One copy, defaults | 447,766 | 27 | 418 | 0 |
| `aaf79bb5` | Two copies | 527,846 | 33 | 587 | 0 |
| `aaf79bb5` | Three copies | 526,993 | 32 | 738 | 0 |
| `aaf79bb5` | An upgrade from `fa871b1` | 167,898 | 5 restarts | 249 | 0 |
| `ac501cf8` | Two copies | 501,525 | 25 | 587 | 0 |
| `5db307fe` | Two copies; run by the author of the last fix | 387,857 | 120 s of them | | 0 |

## Other checks that found nothing

| Subject | Commits | Check |
|---|---|---|
| Shared checkpoint | `2bc6836c` to `842ccf1f` | 20, 60 and 900 small accounts: 36,384 commits through kills, moves, drops, in-place restores and 6 damaged shared files, then `verify` and `restore --all`. A full disk, also at a restart. |
| Archive | `2bc6836c`, `3ebb1474` | A restore after each of 10 faults, at the first report of no lag. Reads of trimmed history, an absent archive, a purge. |
| Witnesses, three copies | `b4f72a23`, `c434b7c5` | 62 episodes of overlapping failures. Two needed an operator, as documented. Of 19 scripted second failures, 15 recovered by themselves, and the others refused service. With the archive in place of the predecessor, 14 of 15 recovered; in the other, it was unavailable. |
| Stored programs | `3a8310a1`, `c434b7c5` | 40,477 calls of 14 kinds and 406 runs of events through 110 faults; definers' privileges; 934 table copies by triggers beside writers |
| Schema changes | `2bc6836c`, `c434b7c5` | 18 kinds on a moving and a static account; 158 changes beside writers, through 261 moves |
| Serializability | `c434b7c5` | 39,195 commits, repeated in log order, through 52 faults |
| In-place restore | `842ccf1f` | 27 restores beside writers |
| Statements that a gateway answers | `2459efd8` | 9,108 short sessions beside the owner's own replies, and 482 with a move or a failover at such a statement |
| Session recovery | `c434b7c5`, `13c3b07e` | Replies through 190 failovers equal those of a static account, apart from 6 errors 1213. `fa871b1` gave 8 in 206. |
| Planner | `c434b7c5` | 7,831 random queries beside MariaDB. In 153, MariaDB gives our answer without its indexes and pushdown. In 3, it omits the `ROLLUP` rows that `HAVING column IS NULL` selects. |
| Earlier reproducers | `3ebb1474` | 335 of 336 pass, two of them with `--purge` added. The other has timed out since `fa871b1`, because etcd refuses its first step. At `842ccf1f`, the 95 for the cluster, storage and failovers gave the same results. |

## Findings

None came from these histories. All but the last came from a script aimed at one step of a mechanism.

| Finding | Kind | State |
|---|---|---|
| An owner that returned with an old copy of its files served without 20 commits, and deleted its witness's log | Loss | Fixed, and checked again |
| The same without a witness, with two copies configured; also in `fa871b1` | Loss | The same |
| With one copy, a recent image served although the archive had later commits. The lag was 0, and new commits were not uploaded. | Loss | The same |
| After a rebuild of the directory, `account recover` ignored a running witness | Loss | The same |
| `restore --all --to-time` preferred an account that a later restore had created, and gave its older rows | Wrong answer | The same |
| A dropped account ran its events | Wrong write | The same |
| A clone's trigger wrote into the original database | Wrong write | The same |
| `restore --all` omitted dropped accounts; a move with the archive closed the sessions of a paused gateway; `clone` accepted the name `information_schema` | Promise | Fixed |
| `account recover` deadlocked a server that had a waiting client | Hang | Fixed before the report, and checked again |
| `account recover --lost-server` went ahead while the witness was down, and gave up its commits | Announced loss | Fixed, and checked again |
| An account that has lost all its disks returns from the archive only by `account drop` and then `restore --all` | Missing procedure | Documented and tested |
| [An undrop did not reach the archive](bugs/undrop_is_not_archived.md) | Loss | Fixed |

## Verdicts on the open losses

Each record says that no design can do better. Each argument compares two runs correctly, but proves less than that.

| Record | Verdict |
|---|---|
| [An identical clone](bugs/identical_clone_is_taken_for_a_reboot.md) | Prevention is impossible, given commits without etcd and reboots without an operator. Detection is not: the original keeps its commits and later reaches etcd, so it could report its heads and stop those accounts. It only logs an error and exits. The loss also covers an account that should have a standby and commits alone, which has no lease. |
| [Old files of etcd](bugs/restored_etcd_frees_name_of_absent_account.md) | True where only the dead owner knew of the removal, as with two servers. With a third, the witness knows. A standby that asked its peers for their highest revision before a takeover in a new Raft term would leave only the case in which they are all silent too. |
| [A new disk on an emptied etcd](bugs/new_disk_on_emptied_etcd_starts_new_cluster.md) | Not true. With an archive, the server itself reports that the marker belongs to another cluster, and still answers 1045. Without one, a cluster identifier in the configuration, written once at setup, would tell the cases apart. Nothing is lost, so leaving it open is a choice of cost. |
| [A recent image](bugs/known_recent_disk_image_is_not_detected.md) | True for commits that never left the machine. It was not true with an archive, or for an owner that had removed its standby; both are now detected. The archived commits could also be fetched, which is not built. |

## Changes to existing tests

All changes to the tests of `fa871b1`, up to `13c3b07e`, were read. These check less than before:

| Test | Change |
|---|---|
| `test_write_stays_behind_a_waiting_swap_through_a_failover` | It was expected to fail. Its replacement accepts that writes overtake the swap of a paused gateway, provided that the swap then fails. |
| `test_move_of_a_busy_account_to_a_slow_disk_ends` | It lost its mark of an expected failure, but runs with `moves.stall_timeout` at 10 s instead of 60 s. |
| `test_simulated_transactions_keep_the_stall_bound` | Deleted with [a verdict](bugs/simulated_transaction_exceeds_stall_bound.md), and no fix |
| `test_account_stays_undecided_while_an_absent_server_may_be_newer` | It ended with `status --check`, and now reads only the degraded accounts. It now waits until the check passes, which is as strict. |
| `PendingSessionTest.KillOfAQueryEndsWithItsStatement` | Deleted with the interface that it used. `KillTable` has no unit test of its own. |
| Three rolling upgrade tests | Deleted with the support for a rolling upgrade from `f901cce` |

## Not tried

Power loss, S3 and encryption, the archive's expiry, the end of a drop's grace period, a real clone of a machine, old files of etcd,
a full disk on a witness, slow standbys, overload, imports, and any network but loopback.
