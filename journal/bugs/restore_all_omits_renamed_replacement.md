# `restore --all --to-time` silently omitted a customer whose replacement was renamed

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After the target time, a restored copy takes over an account's name, the original is purged, and `account undrop --as` renames the copy. The command exits with 0 and lacks the customer.
- Cause: The check for a missing original considered only the account's last name.
- Fix: It considers each name that the account has had, and that no account had at the target time.
- Test: `tests/integration/test_replaced_accounts.py::test_renamed_replacement_without_its_original_is_refused`
- Cost: None. A name that the account had for less than one upload interval may leave no trace in the archive.
