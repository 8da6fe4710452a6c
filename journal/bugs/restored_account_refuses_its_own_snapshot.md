# A restored account refused its own snapshot after retention

- Status: fixed
- Kind: promise
- Reproducer: `operations/restored_account_refuses_its_own_snapshot.py`
- Found by: The independent check "operator's tools".
- Symptom: `--in-place` was refused, and a copy got an old password back.
- Cause: The snapshot was recognized only by a commit that retention had removed.
- Fix: A restored account stores each ancestor's id and last shared sequence. Accounts that f901cce restored
  have no such record, and are still recognized only by the commit.
- Test:
  `tests/integration/test_restored_accounts.py::test_restored_account_knows_its_snapshot_after_retention`
- Cost: Format: one more key in a restored account's system database.
