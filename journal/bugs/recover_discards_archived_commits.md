# `account recover` discarded commits that the archive had

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: an independent check
- Symptom: The standby is down, and the owner and the witness lose their disks. `account recover` on the former standby served its old state, and started a timeline
  without the archived commits. The same followed the loss of the owner's disk alone, if `log discard --archive` had replaced a released log's commits with a snapshot.
- Cause: A recovery asked the archive only if the record proved later commits, which takes a replaced witness. It could also only append commits, and not start from a snapshot.
- Invariant: Unless the record or a witness shows that the copy is complete, a recovery ends no earlier than the archive, if that answers and no earlier recovery may have abandoned its end.
  Archived commits are final, and are appended only if their hashes continue the copy.
- Fix: Every such recovery asks the archive last. If a removed member ends before the archive's commits begin, its server first restores a new copy from the snapshot, which the logs then continue.
- Test: `test_recovery_takes_the_archived_commits_of_lost_disks` and `test_recovery_starts_from_the_snapshot_of_an_erasure` in `tests/faults/test_recovery_from_archive.py`.
  `test_archive_proves_that_a_recent_image_lacks_commits` covers an only copy. The tests that need a recovery to lose commits hide the archive during the command.
- Cost: Up to two listings of the archive for each recovered account, and 30 s once if the archive hangs. After a restore, the old copy cannot be compared, and is set aside.
  A copy that the directory does not know gets nothing from the archive. [The present rules](../recovery.md) replace this invariant.
