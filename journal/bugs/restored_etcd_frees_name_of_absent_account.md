# An old copy of etcd's files is trusted until a server that has seen a later state reaches it

- Status: open
- Kind: loss
- Reproducer: The tests.
- Found by: The review of the remaining leads.
- Symptom: While all those servers are down, a standby that was removed while cut off can take over without the later
  commits. `account create` also accepted the name of a later account, which the next rebuild sets aside with its files.
- Cause: Neither the copy nor the running servers have any trace of the later state.
- Fix: An emptied etcd and [a restored snapshot](removed_standby_takes_over_in_restored_etcd.md) are detected. A copy of
  the files or a disk image looks like a restart of etcd, which raises its Raft term.

  Creations now wait. Each registration holds the term, and a server refuses to create accounts while another has been
  silent since before the term in which it started or resumed itself. A server that ran through the restore has seen the later state,
  unless it was cut off. That case remains. A server that answers but has not reached etcd in that term is [asked what it has seen](../rollback-check.md),
  which marks the directory for a rebuild.

  A server that joined after the copy was made is in no registration. If it reaches neither etcd nor a server that has seen it, the creator has the same inputs as after a plain restart of etcd,
  and has no address to ask. Only an operator's step after every restart of etcd would prevent that creation. The earlier account keeps its files, and is reported when its server returns.

  A paused process notices its pause (`PauseMonitor`). If the term has changed across it, its standbys take over only after a
  message from the owner, as after a restart.

  For a standby that was cut off, no fix keeps the other promises. Take two runs that are equal until it loses both the owner and etcd. In the first,
  the owner has died and etcd restarts. In the second, etcd's files are copied, the owner removes the standby, commits and
  dies, and etcd starts from the copy. The standby sees the same in both runs, however long it waits. If it
  refused, an owner that is lost during an outage of etcd would never be replaced without an operator.
  [An independent check](../independent-checks-0.4.md#verdicts-on-the-open-losses) agrees for two servers. With more, the standby now
  [asks the owner's ring successors first](../rollback-check.md), and so does a replaced owner before it removes its standby.

  A further independent check agrees for block-level images. For copied files, it noted that a check of their birth times before etcd starts would detect the copy. That has not been built.
- Test: In `tests/integration/test_directory_conflicts.py`,
  `test_name_stays_reserved_in_a_backup_that_no_running_server_contradicts` and
  `test_creation_waits_for_a_server_only_after_etcd_and_the_creator_restart` pass.
  So do `test_removed_standby_does_not_take_over_in_a_restored_snapshot` and `test_paused_server_creates_no_name_that_old_etcd_files_lack`.
  `test_cut_off_standby_does_not_take_over_in_old_etcd_files` is expected to fail; it has two servers. `test_directory_rollback.py` has three, and passes. So does its `test_server_without_access_to_etcd_keeps_the_name_of_its_account_reserved`.
- Cost: An owner that is lost while its standby is paused and etcd holds an election needs `account recover`. With a dead server still registered, a later election of etcd and then a restart of another server make that one
  refuse `account create` and `restore`, until `remove-server` or `directory rebuild`. `account create` [tries other
  servers](account_create_tries_no_other_server.md). Each process lists the servers once, at its first creation.
- Stored data: A registration of an earlier release has no term, and causes no refusal.
