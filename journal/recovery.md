# What `account recover` serves

Fixes of single cases caused regressions three times: each added a condition to one of four places that decided, before any transfer, whether the archive was needed.
The decision now follows from one invariant, and is made after the transfers.

## Invariant

A **lineage** is the history from one recovery to the next. The newest one includes what the recoveries before it have kept.

1. A recovery ends with every commit of the newest lineage that an intact, reachable source can supply: a copy on the chosen server, a witness's log, the archive's log or its snapshot. Otherwise it fails, and says why.
2. It trusts no source's bounds. It appends what each one delivers, and then compares the copy's actual end with the archive's.
3. It discards no record that may have been acknowledged, and so none that precedes another recovery. A copy that may have such records beyond the newest lineage is the operator's choice of history, and is served as it is.

| A source | Counts as |
|---|---|
| Does not answer, or cannot be listed | Unreachable. The recovery goes on, and reports a possible loss. |
| Has a damaged or missing part | Intact before that part, and after it if a snapshot or the archive's log leads there |
| Is listed, but a read fails otherwise, or the server's disk is full | A reason to fail, unless a witness's log is complete and no later commit has been found |

## The decision

`recover_log()` in `src/cluster/replication/recovery_fetch.cpp`:

1. Append the witnesses' logs, with archived commits in the gaps.
2. Append the archive's later commits. If they lead past a gap or damage, ask the witness again.
3. If the archive's snapshot is still ahead, or only the copy's records in doubt differ from the archive's, restore a new copy from it, and repeat steps 1 and 2 for that copy. The old one is set aside.
   A restore ends before the first gap after the snapshot, and is skipped unless that state is ahead of the copy.

Rule 3 needs to know whether an earlier recovery has omitted a copy's last commits, and the copy cannot tell: an acknowledged commit and an unacknowledged one are both in doubt after a crash.
So the record keeps, for each of the last four recoveries, the epoch and sequence at which it ended, and whether it was lossless, which an old image can feign. `classify_lineage()` compares a log's end with them.

| The copy's last commit | Its records in doubt | The snapshot replaces it |
|---|---|---|
| Follows the last recovery | May be replaced, unless the record names it as a complete or outdated owner | Unless the owner has found it diverged, or it is that owner and its last commit is later than the archive's |
| Is within what each later recovery has kept | Stay | Yes |
| Is beyond a lossless recovery | Stay | Unless it is set aside, or a final commit is beyond that recovery |
| Is beyond a lossy recovery | Stay | No |
| Precedes a recovery that the record does not describe | Stay | Unless it is set aside |

The record does not describe a recovery by release 0.4.0, a lossy one of an outdated owner, or one of an account that a rebuild had left undecided.

Of a server's copies, `is_later_copy()` in `src/cluster/copy_order.cpp` prefers one that has all that the last recovery has kept to one with omitted commits.
Otherwise it compares the recovery counts of the last commits, and then the sequences.

## Options

| Option | Verdict |
|---|---|
| Restore the snapshot unless the logs' bounds lead to the archive's log | Undone: [a damaged log lost commits](bugs/recover_skips_snapshot_for_damaged_witness.md) |
| Always restore it if the archive's log begins after the copy | [Set intact copies aside](bugs/recover_restores_snapshot_despite_complete_logs.md) |
| Keep the records in doubt after any recovery | [One unacknowledged commit hid the newest lineage](bugs/recover_prefers_unacknowledged_tail.md) |
| Always serve the newest lineage | Leaves no way to [serve a set-aside copy](bugs/recover_deletes_last_commit_of_set_aside_copy.md) |
| Delete the records in doubt after a lossless recovery | Undone: [its source may be an old image](bugs/recover_deletes_commit_after_recovery_of_image.md) |
| Fail if the archive cannot be listed | An outage of the archive would block every recovery |

## Limits

- A copy that the record calls complete is not compared with the archive. It lacks commits only if it is an undetected old image, which the command's report says.
- A copy of an account that the directory does not know is served as it is.
- After a lossy recovery, a former owner's unacknowledged last commit looks like an omitted one, so its copy is served as it is. The same holds after a lossless one, once the copy is set aside.
- A copy without a log has no known lineage. Unless it is set aside, only its sequence is compared with that of a copy of the newest lineage.
- A copy whose records in doubt differ from the archive's is served without the archive's later commits if a pack within the copy is missing.

## Leads

These come from reading the code, and none has a test.

| Lead | Verdict |
|---|---|
| `truncate_before_gap()` ends at `extent.through` although the link was cut short | Open. It takes an extent of another timeline that spans the start of the gap. The chain's reader then fails with kCorruption, so a takeover fails, and a recovery uses the partial copy only if it is longer than the local one. |
| An unrelated overdue lookup makes a recovery skip the archive | Open. `run_lookup()` starts no lookup meanwhile, so the archive counts as unreachable, and the recovery reports a possible loss. Failing instead would let a hung archive block recoveries. |
| A recovery skips the archive if the second of two reads of the marker fails | Fixed: `find_state()` reads a matching marker once. |

## Test

`tests/faults/test_recovery_sources.py` compares the rows in 54 combinations: a removed standby, an image of the owner and a former owner, with and without an earlier recovery;
an intact, damaged or absent witness; and an archive with a log, with only a snapshot, or none. Nine lost rows at `0b3298d3`.
Its other tests cover an undecided account, a damaged object after the snapshot, and an image of the owner that has served.
`test_recovery_lineage.py` covers recoveries from images and the choice between two copies, and `test_recovery_archive_faults.py` failed requests and missing packs.
