# `verify --snapshot` accepted a backup that `restore` refused

- Status: fixed
- Kind: loss
- Reproducer: `operations/verify_accepts_unrestorable_snapshot.py`
- Found by: the independent check of the operator's tools
- Symptom: The snapshot held a damaged change log beside intact tables.
- Cause: `verify` opened only the snapshot's engine files, and `restore` could not omit damaged history.
- Fix: `verify --snapshot` and `restore --in-place` apply the checks of an installation, which also refuse a MANIFEST
  that gives an older state. `restore` drops damaged history with a warning, so such files now restore.
- Test: `tests/integration/test_damaged_backups.py::test_restore_drops_damaged_change_logs`
- Cost: None.
