# An account that was set to one copy lacked the protections of a server with one copy

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the list of known limits
- Symptom: On servers with `replication.copies` above 1, an account with `--copies 1` served on [an identical clone](identical_clone_is_taken_for_a_reboot.md) and on its original at once.
  After a power loss, it also served without a commit in [a damaged last group of the WAL](known_damaged_last_wal_group_drops_commit.md), and so did an account that committed alone.
  Nor did it stop for [files that were copied from a running server](known_recent_disk_image_is_not_detected.md).
- Cause: These protections followed the server's setting, and not the account's record.
- Fix: The WAL syncs `durable-end` after each group with a commit that no other disk receives. The account needs [the server's lease](../server-identity.md#a-lease-against-clones), and waits for that of the previous process. Other accounts do neither.
  A start from copied files marks only such accounts as outdated. A crash of that start before it has written their records loses the evidence.
- Test: `DamageTest.DamagedLastWalGroupStopsAnAccountThatCommitsOnOneDisk`, `ReplacementTest.SingleCopyAccountNeverServesOnACloneAndItsOriginal` and `LeaseOfASingleCopyAccountDelaysNothingElse`, and `tests/integration/test_disk_faults.py::test_copied_files_stop_only_the_account_with_one_copy`
- Cost: Such a group takes a second `fdatasync`, also for the other accounts in it. After a crash of the machine, an account with one copy serves 8.5 s later, and it stops after 8 s without both etcd and other servers.
  Two more fields in a registration. A previous process of release 0.4.0 has no such lease.
