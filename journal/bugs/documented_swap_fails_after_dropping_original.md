# The documented swap failed after it had dropped the original

- Status: fixed
- Kind: promise
- Reproducer: `operations/documented_swap_fails_after_dropping_original.py`
- Found by: The independent check "operator's tools".
- Symptom: `restore --from-account` of an account older than retention failed.
- Cause: It replayed from the first commit even without a target.
- Fix: Without a target it copies a new, verified snapshot of the source.
- Test: `tests/integration/test_restored_accounts.py::test_old_copy_takes_the_originals_place_with_its_logins`
- Cost: None.
