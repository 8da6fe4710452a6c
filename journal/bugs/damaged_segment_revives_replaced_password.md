# A damaged segment makes `restore --all --to-time` revive a replaced password

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The segment with a password change after the target time is damaged. The restore exits with 0 and the old password is valid, although a later intact snapshot has the new one.
- Cause: `archive::visit_later_records` skips a lost segment silently, and the restore reads later credentials only from the log.
- Fix: `visit_later_records` returns the lost ranges. The restore takes the credentials from the newest intact snapshot that covers one, and then applies the later commits. A login that neither has gets a password that nothing matches, as in `restore NEW`. [Without such a snapshot](lost_log_tail_revives_replaced_password.md), the bug remains.
- Test: `tests/integration/test_open_restore_bugs.py::test_replaced_password_is_not_restored[True-True]`
- Cost: A restore with lost commits after its target downloads one more snapshot. A login that was dropped in those commits needs a new password.
