# A standby whose checkpoint lags is removed

- Status: open
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 3183` and `--seed 7258`, shortly after `61d44ecb`. Both draw a `checkpoint_size` below 200 kB.
- Found by: the simulator's check that a seed without faults changes no role
- Symptom: A server's own accounts write faster than it checkpoints. Owners on other servers then remove their standbys on it. With two servers they commit alone for a while.
- Cause: `AccountCopy::append_records` waits in `StoreContext::wait_for_wal_capacity` at the same WAL size as the server's own commits. That stops the whole link until the
  checkpoint ends, and the owner's feeds time out after 1 s. It was not reproduced on real processes.
- Fix: None yet. Letting replicas exceed the limit by 8 MiB made both seeds pass, but their records can then keep the WAL above the limit of the server's own commits.
  Replicas need a share of the WAL of their own, at a steady rate.
- Test: `OverloadTest.StandbyAcceptsRecordsWhileItsOwnCommitsWaitForACheckpoint`, which is expected to fail
- Cost: None.
