# A restore brought back the default `autocommit = 0`

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After the restore of a snapshot of 0.4.0, PyMySQL's acknowledged inserts were rolled back at its disconnect, although the upgrade's step had removed
  [that default](greeting_ignores_account_defaults.md) from the original account.
- Cause: A restored account has the defaults of the restored commit.
- Fix: A restore that may lack later commits removes `autocommit = 0` and `NO_BACKSLASH_ESCAPES`, in a commit of its own, and `restore ACCOUNT` says so.
  One of an account's latest state keeps them, since its applications may rely on them.
- Test: `tests/integration/test_account_defaults.py::test_restore_removes_refused_defaults`. No test covers `restore --all --to-time`, which calls the same function.
- Cost: An application that relied on either default must set it in its sessions, as the upgrade requires.
