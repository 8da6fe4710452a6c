# `restore` could not replay intact change logs if the last copy's logins were damaged

- Status: fixed
- Kind: loss
- Reproducer: `restore_fails_on_damaged_login_block.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: With `replication.copies = 2` and no intact copy, only `--no-replay` worked, and gave 100 of 201 rows.
- Cause: Such a last copy serves instead of being quarantined, so `restore` read its tables for the current passwords,
  and with `--from-account` for a snapshot.
- Fix: If either read meets the damage, `restore` treats the source like a quarantined one.
- Test: `tests/integration/test_damaged_backups.py::test_restore_replays_the_logs_if_the_logins_of_the_last_copy_are_damaged`
- Cost: Passwords are then those of the restored commit, and the command says so.

The test's first version damaged both running copies. Once both were quarantined, which is the state that the remedy
already handled, so the test now loses its standby first.
