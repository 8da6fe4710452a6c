# The remedy for a damaged change log left no usable backup

- Status: fixed
- Kind: loss
- Reproducer: `operations/damaged_log_remedy_leaves_no_usable_backup.py`
- Found by: the independent check of the operator's tools
- Symptom: `snapshot create` and `log discard` succeeded, and `restore` refused the snapshot.
- Cause: A snapshot always included the change logs, and a restore failed on their damage.
- Fix: `snapshot create` omits damaged change logs and says so. `restore` accepts a snapshot without them.
- Test: `tests/integration/test_damaged_backups.py::test_snapshot_omits_damaged_change_logs`
- Cost: None.
