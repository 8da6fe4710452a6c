# `snapshot create` wrote a backup that could not be restored

- Status: fixed
- Kind: loss
- Reproducer: `operations/snapshot_of_damaged_file_is_unrestorable.py`
- Found by: the independent check of the operator's tools
- Symptom: With one flipped bit in an SST file of the owner, the command exited with 0, and `restore` failed.
- Cause: The export copied the bytes without checking blocks or records.
- Fix: The export applies the checks of an installation to the linked files. Damaged tables quarantine the copy, and the
  command continues on the standby or fails.
- Test: `tests/integration/test_damaged_backups.py::test_snapshot_of_a_damaged_owner_comes_from_the_standby`
- Cost: A snapshot reads its files twice.
- Stored data: Check older snapshot files with `verify --snapshot`.
