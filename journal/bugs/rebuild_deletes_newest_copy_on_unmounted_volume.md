# A rebuild without the owner's volume led to the deletion of the newest copy

- Status: fixed
- Kind: loss
- Reproducer: `cluster/rebuild_deletes_newest_copy_on_unmounted_volume.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The former standby became the owner, and the returning copy was deleted with its later rows.
- Cause: The remaining member always won, and a retired copy was deleted without a comparison of logs.
- Fix: The account stays undecided while the last owner's copy is missing. A retired copy is deleted only if the owner has its last commit; otherwise its label marks it, and it is set aside. If retention has removed that commit on the owner before the first comparison, it counts as present.
- Test: `tests/integration/test_directory_conflicts.py::test_rebuild_waits_for_the_volume_of_the_last_owner`
- Cost: After the loss of both etcd and the owner's disk, the account needs `account recover`.
