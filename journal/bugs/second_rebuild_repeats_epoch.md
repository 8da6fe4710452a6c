# A second rebuild repeated the epochs of the first

- Status: fixed
- Kind: promise
- Reproducer: the test; simulator seed 21007776 at `30549bb`
- Found by: the simulator
- Symptom: Two processes committed in one epoch. No commit was lost in that seed, but epochs decide between diverged logs.
- Cause: etcd lost its data again before the copy's label had the first rebuild's record, and an I/O error hid the log's
  last epoch from the survey. The second rebuild then started from the same label.
- Fix: If a log's last epoch is unknown, the epoch rises by a million for every generation since the newest label. Each
  survey has already noted its generation on the disk.
- Test: `RebuildPlanTest.EpochExceedsThatOfALostRebuildAlthoughTheLogIsUnreadable`
- Cost: None.
