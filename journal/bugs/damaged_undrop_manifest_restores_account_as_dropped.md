# A damaged manifest makes `restore --all --to-time` restore a live account as dropped

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The manifest of the snapshot that `account undrop` uploaded is damaged. A restore to a later time exits with 0 and reports `restored_as_dropped`, so the account is deleted when its grace period ends.
- Cause: `add_account` in `archive/restore.cpp` falls back to the snapshot of the drop and takes its name. Only a server's state from before the target time corrects that; the names in later packs and segments are ignored.
- Fix: After a lost manifest, or a drop that commits follow, the name comes from the last restored pack or segment. Without a later commit or state, a dropped account with a later damaged manifest is refused by name. A [missing manifest](missing_undrop_manifest_restores_idle_account_as_dropped.md) with neither has its own record.
- Test: `tests/integration/test_open_restore_bugs.py::test_undropped_account_is_restored_live_or_refused`
- Cost: One more read of a segment's index in these cases. An account that is in fact dropped can be refused; the error names the `--to-time` that restores it.
