# An erasure misses the history from before an account's loss

- Status: open
- Kind: security
- Reproducer: the test
- Found by: the independent check of [the successor's passwords](restore_all_revives_password_changed_on_successor.md)
- Symptom: After "Restoring one lost account", `account drop --purge` and `log discard --archive` succeed, and no erasure is pending. `restore --all --to-time` of a time before the loss still returns the erased rows. After a purge, that account also accepts a password that the successor had replaced. The lost account remains as the dropped `NAME~ID` until its grace period ends or it is purged too.
- Cause: Read in the code. The earlier history is under the lost account's identifier, and an erasure covers only the successor's. `add_account` in `src/archive/restore.cpp` ignores the successor's tombstone and floor, and `add_successor_chains` finds no credentials in a purged successor.
- Fix: In part. `restore --all` omits a lost account whose `superseded-` markers lead to a purged one, so a purged account and its replaced password no longer return. Its objects stay in the archive until `NAME~ID` is purged, and `log discard --archive` still misses them: a restore cannot tell that command's floor from one of expiry or of the successor's first upload. An erasure should also delete the objects and packed commits of each account whose marker leads to the erased one; that was not attempted. `test_time_before_a_loss_has_the_successors_password[True]` reads such a row after `log discard --archive`, and must change with that fix.
- Test: `tests/integration/test_open_restore_bugs.py::test_erased_row_is_not_restored[purge-True]`; `[discard-True]` is expected to fail
- Cost: None.
