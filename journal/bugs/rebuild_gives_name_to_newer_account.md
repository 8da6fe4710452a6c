# A rebuild without some servers freed the names of their accounts

- Status: fixed
- Kind: loss
- Reproducer: `cluster/rebuild_gives_name_to_newer_account.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The name was used again, and the original account was set aside.
- Cause: Nothing recorded that the directory was incomplete.
- Fix: The generation record does, and no account is created until a rebuild has had all servers.
- Test: `tests/integration/test_directory_conflicts.py::test_names_stay_reserved_while_servers_are_absent_from_the_rebuild`
- Cost: No `account create` or `restore` meanwhile.
