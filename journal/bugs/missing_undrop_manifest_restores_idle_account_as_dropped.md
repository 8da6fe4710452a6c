# A missing manifest makes `restore --all --to-time` restore an idle account as dropped

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the fix of [the damaged manifest](damaged_undrop_manifest_restores_account_as_dropped.md)
- Symptom: The manifest that `account undrop` uploaded is missing, and no commit or server state lies between the undrop and the target time. The restore exits with 0 and reports `restored_as_dropped`.
- Cause: Only the manifest's key has the time of the undrop, so the restore takes the name from the snapshot of the drop.
- Fix: Not attempted. If a later pack or state has a live name that no snapshot explains, the restore should refuse the account.
- Test: `tests/integration/test_open_restore_bugs.py::test_undropped_account_is_restored_live_or_refused[missing-False]`, expected to fail
- Cost: None.
