# An erasure misses the history from before an account's loss

- Status: open
- Kind: security
- Reproducer: the test
- Found by: the independent check of [the successor's passwords](restore_all_revives_password_changed_on_successor.md)
- Symptom: After "Restoring one lost account", `account drop --purge` and `log discard --archive` succeed, and no erasure is pending. `restore --all --to-time` of a time before the loss still returns the erased rows. After a purge, that account also accepts a password that the successor had replaced. The lost account remains as the dropped `NAME~ID` until its grace period ends or it is purged too.
- Cause: Read in the code. The earlier history is under the lost account's identifier, and an erasure covers only the successor's. `add_account` in `src/archive/restore.cpp` ignores the successor's tombstone and floor, and `add_successor_chains` finds no credentials in a purged successor.
- Fix: One attempt was reverted. It made `restore --all` omit a lost account whose `superseded-` markers lead to a purged one. The purge of a discarded restore attempt then hid the customer's only backup, with exit code 0. It did so even after a second restore had created a live account, because the marker still names the first successor. That is worse than this bug, which a purge of `NAME~ID` avoids. A fix must tell the erasure of a customer from the purge of an attempt, mark every successor, and report each omission. A restore also cannot tell the floor of `log discard --archive` from one of expiry or of the successor's first upload. `test_time_before_a_loss_has_the_successors_password[True]` and `test_login_that_the_successor_lacks_keeps_its_password` read a row after that command, and must change with a fix.
- Test: `tests/integration/test_open_restore_bugs.py::test_erased_row_is_not_restored[purge-True]` and `[discard-True]`, expected to fail. `test_restore_is_repeatable_after_a_purge_of_its_result` covers the attempt's regression.
- Cost: None.
