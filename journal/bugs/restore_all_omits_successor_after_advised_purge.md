# After the purge of a lost account, a restore to before the loss omitted the customer silently

- Status: fixed
- Kind: wrong answer
- Reproducer: `restore_all_omits_successor_after_advised_purge.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: `restore --all --to-time` exited with 0 without the account.
- Cause: The lost account was gone, and its successor's `created-` marker is after that time.
- Fix: A purge first writes a `predecessor-` marker for each successor, and a restore refuses the times from there to the successor's creation. The successor's own log is not used, since it lacks the commits that its restore skipped.
- Test: `tests/integration/test_restore_all.py::test_time_before_a_purged_lost_account_is_refused`
- Cost: One more listing for each purge.
