# A removed standby took over in a restored snapshot of etcd

- Status: fixed
- Kind: loss
- Reproducer: The test.
- Found by: The search for further cases of [the restore after two
  moves](etcd_restore_after_two_moves_gives_two_owners.md).
- Symptom: A standby that had been paused since the snapshot served without the later commits of the crashed owner.
  Likewise, the name of a later account could be created again.
- Cause: Only a server that had seen a later state could detect a restore.
- Fix: Each revision takes an entry of etcd's Raft log, but `snapshot restore` keeps the revision and begins a new log.
  `log_indexes/GENERATION` holds an earlier index, and a process that has opened a connection compares the two before it
  relies on a write. [A copy of etcd's files](restored_etcd_frees_name_of_absent_account.md) keeps the log, and is not
  detected in this way.
- Test: `tests/integration/test_directory_conflicts.py::test_removed_standby_does_not_take_over_in_a_restored_snapshot`
- Cost: Two more etcd requests for the first write after a new connection. Every restored snapshot needs `directory
  rebuild`, even a current one.
- Stored data: A snapshot from before the upgrade lacks the key.
