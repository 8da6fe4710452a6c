# Exact restores and safe retention

## Problem

Reproducers showed `restore` exiting with 0 and the wrong rows, and retention removing history that
was seconds old.

## Commit times

A commit's time was `max(previous time, wall clock)`. One commit during a step of +1 h gave the next
hour's commits that time, and `--to-time` returned 0 of 100 rows.

| Option | Verdict |
|---|---|
| Keep the maximum, and refuse runs of equal times | The true times are lost, also for the operator who reads `log show`. |
| Bound each advance by the monotonic clock | A clock that was wrong at the start is never corrected. |
| Record the clock as it is | Chosen. A correction shows as a decrease. |

From a decrease alone, a forward step cannot be told from a backward one. So `RestorePointSearch`
reads the history to its end and refuses when the commits up to the time are not a prefix, or when a
commit next to the boundary is out of order by more than a second. My first rule had only the prefix
condition. It misses the times 10, 900, 40 with a target of 35. A wrong time away from the boundary
refuses nothing.

## Retention

| Option | Verdict |
|---|---|
| A stored clock that follows the wall clock at a bounded rate | Commits stamped during a backward step still look old afterwards. |
| Ages from the monotonic clock alone | Every move restarts them, so an account that moves weekly never expires. |
| The wall clock decides, among commits that the monotonic clock has proved a day old | Chosen: at most six marks for each copy, in the checkpoint file. |

The same day is spared from the default size limit, which one `UPDATE` of 560 MB exceeded. An
explicit `retention_size` stays a hard limit, because operators have sized disks by it. The budget
still bounds the total. The cost: a busy database keeps a day of history, and a move copies it.

## Verification without the start of the history

`verify` used a fresh snapshot as its origin, so an idle account replayed nothing. Rolling that
snapshot back needs the log in reverse. A forward pass proves the same: it keeps a digest of each
key's last after image, checks later before images and every checksum against it, and compares the
digests with the data at the end.

## Logins

A login whose name is taken stays in the account under another key prefix, where only the lookup of
a view's definer finds it. Giving its views to the main login would have widened their rights. A flag
on the login would have needed a check in every reader of logins. Passwords come from the original
account, for dropped logins from its system database's change log. If the original is gone, the
snapshot's passwords are the only ones known, and the command says so.

## The commits of a failed schema change

A failed `CREATE UNIQUE INDEX` leaves commits without changes. They do not break P1: each is a
committed catalog step, which reserves the index's space or drops it, and replay needs them to reach
the same checksums. None has the statement or a row. A test restores to each of them and finds the
table unchanged.

## A full btrfs disk

btrfs copies on write, so overwriting a preallocated WAL segment needs new blocks. Segments are now
marked `NOCOW`. Older segments, and those shared with a file system snapshot, can still be refused, so
the writer repeats the whole group until there is space. It counts as a hung disk meanwhile, and
standbys take over.

On a btrfs image of 600 MB that another program filled five times, the old server exited at the first
time. The new one answered with error 1021, resumed each time, and kept all 1,556 acknowledged rows.
