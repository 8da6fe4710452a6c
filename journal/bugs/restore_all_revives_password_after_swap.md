# `restore --all --to-time` revives a password that was replaced after a swap

- Status: open
- Kind: security
- Reproducer: `restore_all_revives_password_after_swap.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: After `restore copy`, `account drop acme` and `restore acme --from-account copy`, the password is changed. A restore to a time before the swap accepts the replaced one.
- Cause: Later credentials come only from the same account and from those that `superseded-` markers name. Only `restore --all` writes such a marker.
- Fix: Not attempted. A marker alone is unsafe: the original can be undropped and change its passwords later, so the changes of both accounts must be merged by time. The restore's own commit also rewrites each login with its earlier password, and must be skipped except for `--password`.
- Test: `tests/integration/test_open_restore_bugs.py::test_time_before_a_swap_has_the_later_password`, expected to fail
- Cost: None.
