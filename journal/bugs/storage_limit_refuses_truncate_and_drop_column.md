# Above its storage limit, an account could not truncate a table or lock a login

- Status: fixed
- Kind: promise
- Reproducer: `storage_limit_refuses_truncate_and_drop_column.py`
- Symptom: Error 1114 for statements that add no row.
- Cause: They lengthen a catalog entry by a few bytes.
- Fix: `StorageExemption` covers drops, renames, `TRUNCATE`, changes of existing logins other than `GRANT`, and `SET
  GLOBAL`. Exempting the whole catalog was rejected, because new tables would then be unbounded.
- Test: `tests/integration/test_freed_storage.py::test_only_additions_fail_above_the_limit`
- Cost: None.
