# After a released log, commits were still acknowledged after a gap in the second copy

- Status: fixed
- Kind: loss after a second failure
- Reproducer: With `replication.allow_commits_alone = false`, the standby is down and a full log has been released. The next witness logs over 16 MiB, and is lost during an outage of the archive. One commit waits, and the owner restarts. A new witness is named, and clients commit. The owner's disk is lost, and everything else returns.
- Found by: a test of [the earlier fix](commits_are_acknowledged_after_a_gap.md), on real processes
- Symptom: Nobody took over, and `account recover` served 0 of 100 acknowledged rows.
- Cause: `find_required_start` required nothing once a log began after the predecessor's sequence, which always holds after a release. The new witness began after the commit that the restart had left on one disk.
- Fix: The required start is the latest of the predecessor's sequence and the starts of the recorded logs. See [invariant 14](../witnesses.md#gaps).
- Test: `WitnessTest.NoCommitIsAcknowledgedAfterAGapThatFollowsAReleasedLog`
- Cost: Only with that setting, if a restarted owner has lost its witness after a release: commits wait until the new witness has received the whole last log, since the record does not show where that ends. It has up to `replication.max_witness_bytes`, and more after an outage of the archive.
