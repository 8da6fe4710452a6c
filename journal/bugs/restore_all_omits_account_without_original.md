# `restore --all --to-time` silently omitted an account that a later restore had created

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After a swap whose original has been purged or has expired, or in a cluster that came from `restore --all`, a restore to an earlier time exits with 0 and lacks the customer.
- Cause: An account's own log does not show its original's commits after the restored one, so the plan skips it before its creation. Only the purge of a lost account left a marker.
- Fix: If no account had its name at the target time, the restore reads its origin. It is refused by name if it replaces an account of that name, and none of its ancestors is in the archive.
- Test: `tests/integration/test_restore_all.py::test_time_before_a_restore_without_its_original`
- Cost: The system database's log of each such account is read. One whose history begins with a snapshot is also refused for a time before its original existed.
