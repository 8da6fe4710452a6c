# A server's small commits wait for more than two checkpoints beside its replicas' records

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: running the test of [the lagging checkpoint](lagging_checkpoint_removes_standby.md) with other seeds
- Symptom: With a checkpoint size of 100 KiB, syncs of 20 ms and 40 busy standbys, a small commit of the server's own account waited 2.3 to 3.7 s with 7 of 12 seeds at `a541d852`. The test's limit is 2 s, and it had passed with seed 1 only by its schedule.
- Cause: Not traced.
- Fix: Not attempted.
- Test: `OverloadTest.StandbyAcceptsRecordsWhileItsOwnCommitsWaitForACheckpoint`, whose check of the latency is expected to fail with one of 24 seeds. Another must meet the limit, so that a general slowdown still fails the test. At `d80b0252`, 8 of the 24 met it, and the worst took 4.5 s.
- Cost: None.
