# `restore --all --to-time` revives a password that only a lost object replaces

- Status: open
- Kind: security
- Reproducer: the test
- Found by: the fix of [the case with a later snapshot](damaged_segment_revives_replaced_password.md)
- Symptom: The segment or pack with a password change after the target time is damaged or missing, and no intact snapshot that has the login follows it: there is none, or the login was dropped before it. The restore exits with 0 and the old password is valid.
- Cause: No intact object has the change, and `read_later_credentials` skips the lost commits.
- Fix: Invalidating the logins that a later snapshot lacks [was reverted](damaged_segment_revives_replaced_password.md). A refusal would end the promise that `--to-time` restores the commits before a lost object. The alternative is to invalidate every password of the account and report that. It locks out all applications of each account in a damaged pack, although most lost commits change no login.
- Test: `tests/integration/test_open_restore_bugs.py::test_replaced_password_is_not_restored[True-False-acme]` and `[True-True-dropped]`, expected to fail
- Cost: None.
