# `restore --to-time` returned commits that `account recover` had abandoned

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/restore_to_time_returns_abandoned_history.py`
- Found by: The independent check "operator's tools".
- Symptom: It exited with 0, without the rows acknowledged before that time.
- Cause: An equal account id stood for an equal history.
- Fix: Whenever change logs are to continue a snapshot, the account's hash at the snapshot's sequence must
  equal the snapshot's.
- Test: `tests/integration/test_restored_accounts.py::test_snapshot_of_abandoned_history_is_not_continued`
- Cost: None.
