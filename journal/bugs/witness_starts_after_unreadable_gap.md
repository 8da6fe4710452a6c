# A witness started after a gap that the owner could not read, although commits on one disk were forbidden

- Status: fixed
- Kind: loss after a second failure
- Reproducer: With `replication.allow_commits_alone = false`, a commit waits for a lost standby, and the owner restarts. `log discard` removes that commit from its change logs. Another server becomes the witness, and clients commit. The owner's disk is lost, and the standby returns.
- Found by: reading [the fix for readable gaps](commits_are_acknowledged_after_a_gap.md), and then the simulator
- Symptom: Nobody took over, since the witness's log did not continue the predecessor's.
- Cause: `WitnessSelector` fell back to an empty log if it could not read the required start.
- Fix: It names no witness, so writes are refused until a standby is ready or the archive has those commits. The owner logs the reason. See [invariant 14](../witnesses.md#gaps).
  Witnesses that failed while they inherited a gap also stayed in the record without a bound. Beyond 16, one that has acknowledged nothing is now dropped.
- Test: `WitnessTest.NoCommitIsAcknowledgedAfterAGapThatTheOwnerCannotRead`, `ArchiveClosesAGapThatTheOwnerCannotRead` and `WitnessesThatFailWhileTheyInheritAGapDoNotGrowTheRecord`
- Cost: Only with that setting and without a working archive: writes wait for a whole new copy.
