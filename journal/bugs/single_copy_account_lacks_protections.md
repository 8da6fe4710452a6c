# An account that was set to one copy lacked the protections of a server with one copy

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the list of known limits
- Symptom: On servers with `replication.copies` above 1, an account with `--copies 1` served on [an identical clone](identical_clone_is_taken_for_a_reboot.md) and on its original at once.
  After a power loss, it also served without a commit in [a damaged last group of the WAL](known_damaged_last_wal_group_drops_commit.md), and so did an account that committed alone.
  Nor did it stop for [files that were copied from a running server](known_recent_disk_image_is_not_detected.md), and neither did an account that committed alone.
  An independent check also moved it to [an unconfirmed disk](unconfirmed_disk_gets_only_copy.md), which deleted its only good copy.
- Cause: These protections followed the server's setting, and not the account's record.
- Fix: The WAL syncs `durable-end` after each group with a commit that no other disk receives. The account needs [the server's lease](../server-identity.md#a-lease-against-clones), and waits for that of the previous process. Other accounts do neither.
  A start from copied files marks only accounts that commit on one disk as outdated. A crash of that start before it has written their records loses the evidence.
  An unconfirmed disk refuses an account whose record has one copy, and an owner on it keeps an existing standby until the disk is confirmed.
- Test: `DamageTest.DamagedLastWalGroupStopsAnAccountThatCommitsOnOneDisk`, `ReplacementTest.SingleCopyAccountNeverServesOnACloneAndItsOriginal` and `LeaseOfASingleCopyAccountDelaysNothingElse`, and `tests/integration/test_disk_faults.py::test_copied_files_stop_only_the_account_with_one_copy`.
  In `test_directory_conflicts.py`, `test_unconfirmed_disk_gets_no_only_copy` and `test_owner_on_an_unconfirmed_disk_keeps_its_standby_with_one_copy`.
- Cost: Such a group takes a second `fdatasync`, also for the other accounts in it. After a crash of the machine, an account with one copy serves 8.5 s later, and it stops after 8 s without both etcd and other servers.
  An outage of etcd within those 8.5 s delays it until etcd returns. That is no bug: during the outage, an original may extend its lease, and a server that boots in it cannot start either.
  After a crash, a copied data directory needs `account recover` for each account that committed alone, or the removal of `wal/durable-end`.
  Two more fields in a registration. A previous process of release 0.4.0 has no such lease.
