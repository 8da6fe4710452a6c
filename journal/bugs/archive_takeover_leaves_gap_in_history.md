# A takeover from the archive lost the history just before its snapshot

- Status: fixed
- Kind: loss of history, but not of rows
- Reproducer: the test
- Found by: simulator seed 4402836
- Symptom: After the loss of both disks, `archive status` reported for ever that the archive lacks a few commits, which no copy had either.
- Cause: A snapshot is taken after an update's last segment, so a busy account has commits in between. The restored copy began at that snapshot, and omitted
  all earlier history as archived. Those commits were only in the lost owner's packs, or in the witness's log.
- Fix: The copy begins at a snapshot that segments reach. If the witness holds the commits after the last pack, a later snapshot is ignored.
  That left a gap if the commits were in no pack and preceded the witness's log. So an update now writes the segments through a snapshot before the snapshot.
- Test: `WitnessTest.TakeoverFromTheArchiveLeavesNoGapBeforeItsSnapshot` and `NoArchivedSnapshotIsAheadOfTheSegments`
- Cost: Such a takeover replays the log from the previous snapshot. Each snapshot of a busy account adds one small segment.
