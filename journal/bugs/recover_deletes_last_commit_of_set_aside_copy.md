# `account recover` deleted the commit for which a copy was set aside

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: An owner acknowledged a commit and crashed with its witness. A recovery on the former standby omitted that commit, and the account went on. A second
  recovery, on the former owner's copy, deleted the commit, served the other history and reported no loss. After `log discard --archive`, it served that history's snapshot instead of the copy.
- Cause: A crashed owner's last commits are in doubt, and a recovery replaced them with those of any later log. A later log proves that they were not acknowledged only if no recovery lies between.
- Fix: A recovery discards no record of a copy whose log ends before an earlier recovery, neither for a witness's log nor for the archive. It restores no snapshot in place of a copy that is marked as diverged.
- Test: `test_recovery_keeps_a_last_commit_that_an_earlier_recovery_omitted` in `tests/faults/test_recovery_from_archive.py`.
- Cost: Such a copy is also served as it is if its last commits were never acknowledged, since nothing shows the difference. The recovery then reports a possible loss.
  If the archive has only a snapshot, a diverged copy that has not been compared yet still loses to it, and keeps its files.
