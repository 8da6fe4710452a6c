# `restore --all --to-time` revives a replaced password if the swapped-in copy was renamed

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: A restored copy takes over an account's name, its password is changed, and it is renamed by `account drop` and `account undrop --as`. A restore to a time before the swap accepts the replaced password.
- Cause: The plan considered only the accounts' last names. So it also missed a swap that followed a rename of the original.
- Fix: `NameHistory` collects every name that an account has had since the target time, from its name records, its manifests and a restored account's first commits. The restore takes the credentials of the last related holder of the name, and repeats that for the holder's last name.
- Test: `tests/integration/test_archived_accounts.py::test_renamed_copy_supplies_its_password`
- Cost: With `--to-time` and a restored account in the archive, the planning also reads each account's manifests and name records from after that time. A name leaves no trace if an undrop gave it and the next drop followed within one upload interval.
