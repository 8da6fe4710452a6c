# A missing manifest makes `restore --all --to-time` restore an idle account as dropped

- Status: open for an undrop that 0.4.0 archived, and otherwise fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the fix of [the damaged manifest](damaged_undrop_manifest_restores_account_as_dropped.md)
- Symptom: The manifest that `account undrop` uploaded is missing, and no commit or server state lies between the undrop and the target time. The restore exits with 0 and reports `restored_as_dropped`.
- Cause: Only the manifest's key has the time of the undrop, so the restore takes the name from the snapshot of the drop.
- Fix: The owner writes each new name into a `name-` object before its snapshot, and a restore takes the later of the two. That also keeps an account dropped if the manifest of its drop is missing. Inferring the undrop from a later live name was rejected: the check's replacement snapshot would explain that name, with a wrong time.
- Test: `tests/integration/test_open_restore_bugs.py::test_undropped_account_is_restored_live_or_refused[missing-False-True]` and `test_missing_manifest_does_not_undo_a_drop`. The case `[missing-False-False]` has no name records, and is expected to fail.
- Cost: One more object for each drop and undrop, and one more read in each listing update of such an account. The bug remains for an undrop that 0.4.0 archived, and if both objects are lost.
