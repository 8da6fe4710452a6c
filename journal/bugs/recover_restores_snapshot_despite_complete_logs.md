# `account recover` restored a snapshot although a witness had every commit

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check
- Symptom: After `log discard --archive` and the loss of the owner, a lossless recovery on the former standby left intact copies set aside as diverged, and `archive status` reported a gap.
- Cause: The recovery compared the start of the archive's log only with the copy, and ignored the witnesses' logs. The restored copy has no history to compare other copies with.
- Fix: The recovery fetches the logs first, and [restores the snapshot only if that is still ahead](../recovery.md#the-decision). An earlier fix trusted the logs' bounds, and was undone because [a damaged log then lost commits](recover_skips_snapshot_for_damaged_witness.md).
- Test: `test_recovery_restores_no_snapshot_if_the_logs_are_complete` in `tests/faults/test_recovery_from_archive.py`
- Cost: None
