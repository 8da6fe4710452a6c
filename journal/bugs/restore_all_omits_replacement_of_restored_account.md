# `restore --all --to-time` silently omits a purged original that a restore had created under another name

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: reading the code
- Symptom: `acme` is restored from `template`. After the target time, a copy takes over its name, and the original is purged. The command exits with 0 and lacks `acme`, instead of refusing it.
- Cause: `RestoreOrigin` has only the name of the first ancestor, here `template`. So `check_original_is_archived()` sees no replacement. It also accepts any archived ancestor as the original.
- Fix: Not attempted. Each ancestor needs its name and creation time in the stored origin; without the time, an original that was created after the target time would be refused too. Compare the restored accounts with the expected ones, and restore a missing one with a later time.
- Test: `tests/integration/test_replaced_accounts.py::test_replacement_of_a_restored_account_without_its_original_is_refused`, expected to fail
- Cost: None.
