# `account undrop --as` and `restore` accepted reserved names

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: An account could get the name and main login `root`.
- Cause: Only `account create` checked the name.
- Fix: All three use one check, which still lets an account keep a reserved name that it has had.
- Test: `tests/integration/test_archived_accounts.py`, `test_undrop_and_restore_refuse_a_reserved_name`
- Cost: A copy under another name cannot be restored back to a reserved one.
