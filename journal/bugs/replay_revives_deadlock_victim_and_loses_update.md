# A deadlock victim was replayed, and overwrote a later update

- Status: fixed
- Kind: loss
- Reproducer: `sessions/replay_revives_deadlock_victim_and_loses_update.py`
- Found by: the independent check of client histories
- Symptom: The link to the gateway lost the reply with error 1213. The transaction was replayed with its old
  snapshot and committed.
- Cause: Only the destructor of a transaction recorded the loss of its locks.
- Fix: `stop_being_carried()` records a lock loss for every end of a transaction with data locks, except a sequenced
  commit.
- Test: `tests/integration/test_replay_evidence.py::test_end_of_transaction_with_lost_reply_counts_as_lock_loss`
- Cost: 8 bytes in the next receipt for each such end.
- Stored data: An update may have been overwritten. The change log has both commits, with their before images.
