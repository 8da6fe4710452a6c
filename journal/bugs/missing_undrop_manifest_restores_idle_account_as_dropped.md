# A missing manifest makes `restore --all --to-time` restore an idle account as dropped

- Status: open if 0.4.0 archived the undrop and the account has a later snapshot
- Kind: wrong answer
- Reproducer: the test
- Found by: the fix of [the damaged manifest](damaged_undrop_manifest_restores_account_as_dropped.md)
- Symptom: The manifest that `account undrop` uploaded is missing, and no commit or server state lies between the undrop and the target time. The restore exits with 0 and reports `restored_as_dropped`.
- Cause: Only the manifest's key has the time of the undrop, so the restore takes the name from the snapshot of the drop.
- Fix: The owner writes each new name into a `name-` object before its snapshot, and a restore takes the later of the two. That also keeps an account dropped if the manifest of its drop is missing. Inferring the undrop from a later live name was rejected: the check's replacement snapshot would explain that name, with a wrong time. Without name records, a dropped account is refused if its last commits or state have a live name that no later snapshot explains.
- Test: `tests/integration/test_open_restore_bugs.py::test_undropped_account_is_restored_live_or_refused` and `test_missing_manifest_does_not_undo_a_drop`. The case `test_missing_undrop_manifest_before_a_later_snapshot` is expected to fail.
- Cost: One more object for each drop and undrop, and one more read in each listing update of such an account. Without name records, a later snapshot cannot be told from that of a later undrop, so no fix is possible then.
