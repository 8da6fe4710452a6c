# Commits were acknowledged after a gap in the second copy, although commits on one disk were forbidden

- Status: fixed
- Kind: loss after a second failure
- Reproducer: With `replication.allow_commits_alone = false`, over 16 MiB of commits wait for a lost standby, and the owner restarts. Another server becomes the witness, and clients commit. The owner's disk is lost, and the standby returns.
- Found by: a test of the changes to witnesses, on real processes
- Symptom: Nobody took over, and `account recover` served 0 of 100 acknowledged rows.
- Cause: A restarted owner commits its whole log. The witness inherited at most 16 MiB, so its log began after the predecessor's end. A witness that failed while it received those commits also counted as holding them.
- Fix: With that setting, the witness starts at the predecessor's sequence, at any length and without deferral, while the owner has unreplicated commits. That sequence advances only to what a failed witness has acknowledged. See [invariant 14](../witnesses.md#gaps).
- Test: `WitnessTest.NoCommitIsAcknowledgedAfterAGapUnlessCommitsAloneAreAllowed`. `ResumedSessionLearnsOfItsCommitOnlyOnceASecondDiskHasIt` required the gap for a long commit, and now requires that the witness holds it.
- Cost: Only with that setting: the first commits wait until the witness has received those that waited, or that were made alone under the other setting.
