# `account recover` restored a snapshot although a witness had every commit

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: After `log discard --archive` and the loss of the owner, a lossless recovery on the former standby left intact copies set aside as diverged, and `archive status` reported a gap.
- Cause: The recovery compared the start of the archive's log only with the copy, and ignored the witnesses' logs. The restored copy has no history to compare other copies with.
- Fix: It restores the snapshot only if those logs do not lead from the copy to the archive's log.
- Test: `test_recovery_restores_no_snapshot_if_the_logs_are_complete` in `tests/faults/test_recovery_from_archive.py`.
- Cost: One more request to each witness, only if the archive's log starts after the copy. If a witness fails between that request and the transfer, the recovery goes on without the snapshot, and reports a possible loss.
