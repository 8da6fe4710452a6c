# `restore --all --to-time` refused a retained time of an idle account

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: An account was refused for the times between its last commit and the upload of its only snapshot.
- Cause: Only a snapshot that was uploaded by that time could be the base.
- Fix: If the earlier history is gone, the first snapshot whose commits are old enough is the base.
- Test: `tests/integration/test_archived_accounts.py`, `test_idle_account_is_restored_to_a_time_before_its_only_snapshot`
- Cost: The account gets that snapshot's name, which may be a later one.
