# A damaged manifest makes `restore --all --to-time` restore a live account as dropped

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The manifest of the snapshot that `account undrop` uploaded is damaged. A restore to a later time exits with 0 and reports `restored_as_dropped`, so the account is deleted when its grace period ends.
- Cause: `add_account` in `archive/restore.cpp` falls back to the snapshot of the drop and takes its name. Only a server's state from before the target time corrects that; the names in later packs and segments are ignored.
- Fix: Not attempted. The name should come from the last restored pack or segment, or the account should be refused.
- Test: `tests/integration/test_open_restore_bugs.py::test_undropped_account_is_restored_live_or_refused[True]`, expected to fail
- Cost: None.
