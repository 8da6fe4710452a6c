# A day after a crash, the stop of a dense server took minutes

- Status: fixed
- Kind: promise
- Reproducer: [25,000 accounts, with a short `storage.idle_timeout`](../dense-stop.md)
- Found by: the independent check of `c7f2cd31`
- Symptom: The stop took 312 s, and systemd kills a server after 120 s.
- Cause: A start gives all tails the same age. One checkpoint then flushed them all, four at a time, and the WAL and the final checkpoint waited for it.
- Fix: A checkpoint flushes at most 256 tails that it could share, and so does the final one. `handover_timeout` is 45 s.
- Test: `SharedCheckpointTest.TailsThatExpireTogetherAreFlushedInTurnsWhileTheDiskHasRoom`, `ACheckpointWithADeadlineFlushesALimitedNumberOfTails`
- Cost: On a dense server, tails outlast `idle_timeout` by up to two hours, and most stay in a shared file at a stop.
