# A full witness log is deleted although no other member has its commits

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The standby is down, there is no archive, and the witness's log reaches `replication.max_witness_bytes`. If the owner's disk is then lost, so is every commit since the standby failed. `account recover` reports the loss.
- Cause: `RoleMachine::replace_witness` does not keep a log over the limit as a former witness's.
- Fix: Only the archive can take the place of a log; see [the invariant and the options](../witnesses.md#full-logs). A full witness is replaced once the archive has the commits that filled it,
  and stays a former witness until the archive reaches its successor's start. Without an archive the log grows, but beyond the limit only into disk space that a new copy could take.
  The same mistake was in `supersede_witness`, whose 17th former witness displaced the 16th. It now drops only one that never ended `commits_alone`.
- Test: `tests/faults/test_witness_removal.py::test_full_witness_log_outlives_the_owner` and `test_archive_takes_the_place_of_full_witness_logs`, `FullWitnessTest` and `FormerMemberTest.RecordKeepsAnyNumberOfLogsWithAcknowledgedCommits`.
  `WitnessTest.LogIsBounded` required the deletion without an archive, which is the bug. `FullWitnessTest.LogIsBoundedWithAnArchive` has its load and assertions with an archive, and then loses the owner.
- Cost: With an archive, a server stores up to about two upload intervals of commits beyond the limit, and the owner lists the account's archived objects every 2 s meanwhile.
  Without one, the log takes all that the account writes until it has a standby. An owner of release 0.4.0 still deletes a full log.
