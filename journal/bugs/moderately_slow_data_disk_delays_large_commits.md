# A standby with a moderately slow data disk delays large commits for more than 3 s

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: testing the fix for [a slow data disk](slow_data_disk_of_standby_stalls_commits.md) below its threshold
- Symptom: A standby of 60 accounts has a fast WAL, and a data disk whose syncs take 60 ms. Commits of 64 KiB or more wait over 3 s for its checkpoints, although a spare server is fast. The limit is the checkpoint's timeout of 10 s.
- Cause: Syncs below `replication.slow_sync_time` (80 ms) do not count, since a checkpoint's own writes can cause them. The probe does not measure a disk's bandwidth either.
- Fix: Not attempted. It needs a comparison with the spare's data disk under the same load. Without one, load alone would remove healthy standbys.
- Test: `OverloadTest.StandbyWithAModeratelySlowDataDiskIsReplaced`, which is expected to fail
- Cost: None.
