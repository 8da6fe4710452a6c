# A failed commit was replayed, and overwrote a later update

- Status: fixed
- Kind: loss
- Reproducer: `sessions/replay_of_failed_commit_loses_update.py`
- Found by: the independent follow-up of the cluster check
- Symptom: The error of a `COMMIT` over the storage limit was lost. After another commit had freed space, the replay
  committed with its old snapshot.
- Cause: A failed commit recorded no lock loss.
- Fix: `stop_being_carried()` records a lock loss for every end of a transaction with data locks, except a sequenced
  commit. That happens inside the gate, so a move carries the loss.
- Test: `tests/integration/test_replay_evidence.py::test_end_of_transaction_with_lost_reply_counts_as_lock_loss`
- Cost: 8 bytes in the next receipt for each such end.
- Stored data: An update may have been overwritten. The change log has both commits, with their before images.
