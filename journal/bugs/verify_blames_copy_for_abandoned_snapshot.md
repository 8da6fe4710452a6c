# `verify --snapshot` blamed a healthy copy for a snapshot of abandoned history

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of disks and operator's procedures
- Symptom: After `account recover`, the command reported a mismatch of the copy, or timed out.
- Cause: It lacked the check that `restore` makes.
- Fix: It makes that check, which now also covers a snapshot that is ahead of the account.
- Test: `tests/integration/test_restored_accounts.py::test_snapshot_of_abandoned_history_is_not_continued`
- Cost: None.
