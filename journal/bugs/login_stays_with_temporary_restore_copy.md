# An application kept writing to the temporary copy after a swap

- Status: fixed
- Kind: promise
- Reproducer: `operations/login_stays_with_temporary_restore_copy.py`
- Found by: The independent check "operator's tools".
- Symptom: A login that the original had dropped stayed with the copy.
- Cause: Nothing took a login name over from the source.
- Fix: A restored account records its original's name and its logins. Restoring it under that name transfers
  them. The nearest ancestor's name would not do: reusing a temporary name would then take the production
  account's logins.
- Test: `tests/integration/test_restored_accounts.py::test_old_copy_takes_the_originals_place_with_its_logins`
- Cost: Format: one more key in a restored account's system database, which f901cce ignores.
