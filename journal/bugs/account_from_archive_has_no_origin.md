# An account from `restore --all` did not know its origin

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: It refused its own earlier snapshot files, and accepted a `--to-time` in the period that the restore had skipped.
- Cause: Only `restore NEW` committed the origin.
- Fix: `restore --all` commits it too, and leaves the logins alone.
- Test: `tests/integration/test_archived_accounts.py`, `test_restored_account_knows_its_origin`
- Cost: One more commit. A time between the last restored commit and the restore is refused, also after a restore of the latest state.
