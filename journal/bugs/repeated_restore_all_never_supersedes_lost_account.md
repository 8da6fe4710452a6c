# A repeated `restore --all` never superseded the lost account

- Status: fixed
- Kind: promise
- Reproducer: `repeated_restore_all_never_supersedes_lost_account.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: After "restored but not yet archived; repeat the command", the repetition succeeded. Once the successor was purged, `restore --all` revived the lost account.
- Cause: The command superseded only the account that the plan had selected for the name. After the successor's upload, that is the successor.
- Fix: The plan lists every holder of a name that is not yet superseded. The command supersedes those that are ancestors of the live account.
- Test: `tests/integration/test_archived_accounts.py::test_repeated_restore_supersedes_the_lost_account`
- Cost: None.
