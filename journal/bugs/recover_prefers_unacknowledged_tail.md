# One unacknowledged commit makes `account recover` drop the later archived commits

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for set-aside copies](recover_deletes_last_commit_of_set_aside_copy.md)
- Symptom: An owner crashes during a commit, the account is recovered elsewhere, and that disk is lost too. A recovery on the first owner omits all archived commits since the first recovery. The command reports a possible loss.
- Cause: `must_keep_tail()` of `dc0253e7` applies after any earlier recovery, also one without a loss. That fix stays, since the bug before it deleted a commit and reported no loss.
- Fix: None has been attempted yet.
- Test: `tests/faults/test_open_recovery_bugs.py::test_recovery_keeps_commits_after_a_lossless_recovery`, expected to fail. It passed with the trigger left out.
- Cost: None.
