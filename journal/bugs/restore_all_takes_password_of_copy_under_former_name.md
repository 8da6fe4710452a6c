# `restore --all --to-time` took the old password of a copy under a former name

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check of the fixes for renamed accounts
- Symptom: An account is renamed, a restored copy takes one of its former names, and the original then changes its password. A restore to an earlier time accepted the replaced password, and refused the current one.
- Cause: Any related later holder of a name counted as the successor, and its credentials were applied last.
- Fix: Between the holders of a name, each login keeps the password with the later time of change, as in a swap.
- Test: `tests/integration/test_replaced_accounts.py::test_copy_under_a_former_name_revives_no_password`
- Cost: The order of two changes in different accounts now depends on their servers' clocks. A later change in the copy still wins, also if the original is live.
