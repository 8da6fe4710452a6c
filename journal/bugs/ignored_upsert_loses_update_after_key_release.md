# An upsert with `IGNORE` reported success and changed no row

- Status: fixed
- Kind: wrong answer
- Reproducer: `ignored_upsert_loses_update_after_key_release.py`
- Found by: serial re-execution of recorded transactions
- Symptom: `INSERT IGNORE … ON DUPLICATE KEY UPDATE` conflicted on a secondary key, assigned another unique key, and waited for the conflicting row. If that row's holder inserted the assigned value meanwhile, the statement neither inserted nor updated a row, which no serial order gives.
- Cause: Every insert under `IGNORE` [released its absent keys](partial_rollback_keeps_locks.md) after a conflict, although their absence had selected the row to update.
- Fix: Only a statement that skips duplicates releases them. An upsert keeps its keys, also if a foreign key makes it skip the row.
- Test: `tests/integration/test_lock_release.py::test_ignored_upsert_keeps_the_absent_keys_that_it_assigns`
- Cost: The competing insert waits or gets error 1213, as without `IGNORE`.
- Stored data: Such updates are missing. Only 0.3.0 has the bug.
