# A damaged segment makes `restore --all --to-time` revive a replaced password

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The segment with a password change after the target time is damaged. The restore exits with 0 and the old password is valid, although a later intact snapshot has the new one.
- Cause: `archive::visit_later_records` skips a lost segment silently, and the restore reads later credentials only from the log.
- Fix: `visit_later_records` returns the lost ranges. The restore takes the credentials from the newest intact snapshot that covers one, and then applies the later commits. [Without such a snapshot, or for a login that the lost commits drop](lost_log_tail_revives_replaced_password.md), a later fix applies. The first version also invalidated the password of each login that the snapshot lacked. That was reverted: it silently locked out logins that an intact segment had dropped, and, with an intact archive, those that a successor's first snapshot lacked.
- Test: `tests/integration/test_open_restore_bugs.py::test_replaced_password_is_not_restored[True-True-acme]`. For the reverted part: `test_unrelated_missing_segment_keeps_a_dropped_logins_password` and `test_login_that_the_successor_lacks_keeps_its_password`.
- Cost: A restore with lost commits after its target downloads one more snapshot.
