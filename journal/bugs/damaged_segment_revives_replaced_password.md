# A damaged segment makes `restore --all --to-time` revive a replaced password

- Status: open
- Kind: security
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The segment with a password change after the target time is damaged. The restore exits with 0 and the old password is valid, although a later intact snapshot has the new one.
- Cause: `archive::visit_later_records` skips a lost segment silently, and the restore reads later credentials only from the log.
- Fix: Not attempted. The restore should take them from the newest intact snapshot, or report the account.
- Test: `tests/integration/test_open_restore_bugs.py::test_replaced_password_is_not_restored[True]`, expected to fail
- Cost: None.
