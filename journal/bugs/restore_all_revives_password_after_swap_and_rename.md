# `restore --all --to-time` revives a replaced password if the swapped-in copy was renamed

- Status: open
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: A restored copy takes over an account's name, its password is changed, and it is renamed by `account drop` and `account undrop --as`. A restore to a time before the swap accepts the replaced password.
- Cause: By reading: `add_name_successors()` in `src/archive/restore.cpp` considers only the accounts' last names.
- Fix: Not attempted. The restore must find every account that has held the name since the target time.
- Test: `tests/integration/test_archived_accounts.py::test_renamed_copy_supplies_its_password[True]`, expected to fail
- Cost: none
