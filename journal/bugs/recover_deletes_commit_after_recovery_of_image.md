# `account recover` deleted an acknowledged commit that a recovered image had lacked

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: An account is recovered from an old image of its standby or witness, and later on its former owner. The second recovery deleted the commit that only that copy had, or replaced the copy with the snapshot. A regression of `d904110a`.
- Cause: The record called the first recovery lossless, and the second one trusted that.
- Fix: No recovery deletes a record from before another recovery. The record also has the actual end of a lossless recovery. A copy beyond it is served as it is if it was set aside or its further commits are final. Otherwise a copy from the archive replaces it, and it keeps its files.
- Test: `test_recovery_keeps_the_commits_that_a_recovered_image_lacked` and `test_recovery_sets_aside_a_copy_whose_last_commit_may_be_unacknowledged` in `tests/faults/test_recovery_lineage.py`
- Cost: A former owner with an unacknowledged commit needs a whole restore, and is then reported as set aside. Without an archive it is served as it is.
