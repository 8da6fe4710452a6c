# `restore --all --to-time` revives a password that only a lost object replaces

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the fix of [the case with a later snapshot](damaged_segment_revives_replaced_password.md)
- Symptom: The segment or pack with a password change after the target time is damaged or missing, and no intact snapshot that has the login follows it: there is none, or the login was dropped before it. The restore exits with 0 and the old password is valid.
- Cause: No intact object has the change, and `read_later_credentials` skips the lost commits.
- Fix: Before a pack or segment is uploaded, its records that write logins go into a `logins-` object of their own. A restore reads those for each lost range, and after the last attested commit. If such an object is damaged too, it refuses the account. Invalidating the logins that a later snapshot lacks [was reverted](damaged_segment_revives_replaced_password.md), and invalidating all passwords would lock out every account of a damaged pack.
- Test: `tests/integration/test_open_restore_bugs.py::test_replaced_password_is_not_restored[True-False-acme]` and `[True-True-dropped]`, and `test_password_change_outlives_its_missing_pack`
- Cost: One more request for each account of a pack, and for each segment, that has a change of a login. The bug remains for changes that 0.4.0 archived, and if every copy of a change is deleted.
