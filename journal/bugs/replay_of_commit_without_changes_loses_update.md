# A commit without changes was replayed, and undid a later update

- Status: fixed
- Kind: loss
- Reproducer: `sessions/replay_of_commit_without_changes_loses_update.py`
- Found by: the independent follow-up of the cluster check
- Symptom: The reply to a `COMMIT` whose writes cancelled out was lost. The replay wrote its old values over another
  commit.
- Cause: Such a commit writes no receipt, and recorded no lock loss.
- Fix: `stop_being_carried()` records a lock loss for every end of a transaction with data locks, except a sequenced
  commit.
- Test: `tests/integration/test_replay_evidence.py::test_end_of_transaction_with_lost_reply_counts_as_lock_loss`
- Cost: 8 bytes in the next receipt for each such end.
- Stored data: An update may have been overwritten. The change log has both commits, with their before images.
