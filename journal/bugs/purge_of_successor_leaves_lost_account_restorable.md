# An erasure misses the history from before an account's loss

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of [the successor's passwords](restore_all_revives_password_changed_on_successor.md)
- Symptom: After "Restoring one lost account", `account drop --purge` and `log discard --archive` succeed, and no erasure is pending. `restore --all --to-time` of a time before the loss still returns the erased rows. After a purge, that account also accepts a password that the successor had replaced. The lost account remains as the dropped `NAME~ID` until its grace period ends or it is purged too.
- Cause: Read in the code. The earlier history is under the lost account's identifier, and an erasure covers only the successor's. `add_account` in `src/archive/restore.cpp` ignores the successor's tombstone and floor, and `add_successor_chains` finds no credentials in a purged successor.
- Fix: `log discard --archive` purges the lost accounts from the archive, and an erased time is [refused by name](restore_all_omits_successor_after_advised_purge.md). After a purge of all successors, `restore --all` refuses the lost account by name. A purge does not delete it, because it cannot tell a customer's erasure from the end of a wrong restore; it names the dropped `NAME~ID`, whose own purge does. If the successor had committed nothing, its owner replaces the marker by one without a successor, and the same cluster may repeat the restore. Every successor now gets a marker, so one that is retained keeps the lost account restorable. An earlier attempt was reverted: it omitted the lost account with exit code 0, also after a second restore had created a live successor.
- Test: `tests/integration/test_open_restore_bugs.py::test_erased_row_is_not_restored`, `test_purge_of_a_successor_is_reported_and_deletes_no_earlier_backup`, `test_erasure_deletes_the_objects_from_before_a_loss` and `test_restore_is_repeatable_after_a_purge_of_its_result`. `test_time_before_a_loss_has_the_successors_password[True]` and `test_login_that_the_successor_lacks_keeps_its_password` read an erased row; they now remove the successor's log from the archive directly.
- Cost: After the purge of a successor that has committed, the earlier history is restored only once its markers are deleted by hand. Its bytes stay until `NAME~ID` is purged. A successor that 0.4.0 restored has no marker, so its erasures still miss the lost account.
