# A standby with a slow data disk stalls commits at each checkpoint

- Status: fixed
- Kind: promise
- Reproducer: Three servers with a `checkpoint_size` of 8 or 32 MiB. The syncs of one standby's data disk take 300 to 700 ms longer, and its `wal_directory` stays fast. Two accounts insert rows of 100 kB and 30 kB.
- Found by: a tester of `aff01b7b`
- Symptom: Large commits waited up to 11.2 s. If each checkpoint ended within 10 s, the standby stayed, and the stalls recurred.
- Cause: [Backpressure](../replica-backpressure.md) holds commits before they are sequenced, so no feed times out. `PeerClassifier` knew only round trips and WAL syncs, which were fast.
  An account whose only commit had waited for 2 s also counted as having no client, and so kept its excluded standby.
- Fix: During backpressure, a replica probes its data directory with a write of 5 bytes, and its heartbeats report a sync that takes `slow_sync_time` and eight times the WAL's peak. The classifier counts that as the peer's delay.
  One fast probe restarts its 2 s. A waiting commit counts as a client. In four runs on a loaded machine, the large writer waited once, for 1.6 to 1.8 s.
- Test: `OverloadTest.StandbyWithASlowDataDiskIsReplaced`; `StandbyWithLongCheckpointsStaysIfTheSpareIsNoFaster` is the control
- Cost: A heartbeat reply has one more field, which older releases ignore. A healthy disk gets at most two more syncs a second, only during backpressure.
  A separate data disk that load makes this slow for 2 s is excluded too, as a WAL's disk is. [A smaller slowdown](moderately_slow_data_disk_delays_large_commits.md) is not detected.
