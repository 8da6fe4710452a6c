# A dropped undecided account kept serving beside its successor

- Status: fixed
- Kind: loss
- Reproducer: `cluster/dropped_undecided_account_keeps_serving.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: Writes through the gateway went to the dropped account.
- Cause: The inventory saw the tombstone, but skipped a copy that had a role.
- Fix: It passes the drop to the account's controller, within about a second.
- Test: `tests/integration/test_directory_conflicts.py::test_drop_ends_a_running_undecided_account`
- Cost: None.
