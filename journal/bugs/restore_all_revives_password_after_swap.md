# `restore --all --to-time` revives a password that was replaced after a swap

- Status: fixed
- Kind: security
- Reproducer: `restore_all_revives_password_after_swap.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: After `restore copy`, `account drop acme` and `restore acme --from-account copy`, the password is changed. A restore to a time before the swap accepts the replaced one.
- Cause: Later credentials come only from the same account and from those that `superseded-` markers name. Only `restore --all` writes such a marker.
- Fix: A restore to an earlier time also plans the latest state, and takes the later credentials from the last holder of the name that shares an ancestor with the account. The accounts' own restore origins show that, so it needs no marker, and also covers the swaps of release 0.4.0. That release's `restore --all` stored no origin. The logins that a restore's commit erases no longer count as changes. A purge of that holder erases its passwords too, and the original's last ones then apply.
- Test: `tests/integration/test_archived_accounts.py::test_time_before_a_swap_has_the_later_password`, `test_swap_keeps_the_later_passwords_of_other_logins`, `test_successor_without_a_marker_supplies_its_password`
- Cost: With `--to-time`, the planning reads each account's name twice if the archive has a restored account.
