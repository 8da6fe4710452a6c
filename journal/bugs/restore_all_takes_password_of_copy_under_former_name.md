# `restore --all --to-time` takes the old password of a copy under a former name

- Status: open
- Kind: security
- Reproducer: the test
- Found by: an independent check of the fixes for renamed accounts
- Symptom: An account is renamed, a restored copy takes one of its former names, and the original then changes its password. A restore to an earlier time accepts the replaced password, and refuses the current one.
  Three of the four cases are regressions of the fixes that follow renames. Those stay, because without them a real swap revives a password.
- Cause: Any related later holder of a name counts as the successor, and its credentials are applied last.
- Fix: None. In an attempt (`7f3a0b7d`), each login kept the password with the later time of change. An independent check found three regressions, so it was undone: a retired original's new password replaced that of the
  copy in production, a swap by `account undrop --as` revived the original's password, and a fast clock revived a password and removed a lock.
  Not tried: comparing the times only if the original is live and the copy has left the name, or has only an intermediate one.
- Test: `tests/integration/test_replaced_accounts.py::test_copy_under_a_former_name_revives_no_password`, expected to fail
- Cost: None
