# One unacknowledged commit made `account recover` drop the later archived commits

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for set-aside copies](recover_deletes_last_commit_of_set_aside_copy.md)
- Symptom: An owner crashes during a commit, the account is recovered elsewhere, and that disk is lost too. A recovery on the first owner omits all archived commits since the first recovery. The command reports a possible loss.
- Cause: `must_keep_tail()` of `dc0253e7` applies after any earlier recovery, also one without a loss. That fix stays, since the bug before it deleted a commit and reported no loss.
- Fix: The record [describes each recovery](../recovery.md#the-decision). A copy keeps its records in doubt only if a recovery may have omitted them.
- Test: `test_recovery_keeps_commits_after_a_lossless_recovery` in `tests/faults/test_recovery_from_archive.py`, and `tests/faults/test_recovery_sources.py`
- Cost: A new field in the account's record, which release 0.4.0 keeps unchanged. After a recovery by that release, or a lossy one, such a copy is still served as it is.
