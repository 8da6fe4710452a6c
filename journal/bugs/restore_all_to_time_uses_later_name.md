# `restore --all --to-time` used a name that the account got later

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After `account undrop --as`, a restore to an earlier time gave the account its new name, and omitted that name's holder.
- Cause: The update after a rename wrote the earlier commits into segments with the new name.
- Fix: Those segments keep the archived name.
- Test: `tests/integration/test_archived_accounts.py`, `test_earlier_time_has_the_earlier_names`
- Cost: Segments that an earlier release has written keep the later name.
