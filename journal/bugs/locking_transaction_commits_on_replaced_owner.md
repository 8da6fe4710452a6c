# A transaction that had only locked rows committed on a replaced owner

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/locking_transaction_commits_on_replaced_owner.py`
- Found by: the independent follow-up of the cluster check
- Symptom: `COMMIT` succeeded although another client had updated the locked row on the new owner.
- Cause: A commit without changes confirmed nothing.
- Fix: It confirms the ownership first.
- Test: `tests/faults/test_stale_reads.py::test_replaced_owner_gives_no_stale_reply`
- Cost: One round trip to the standby for each commit without changes.
