# `simulator_test` ran out of fiber stacks in two shards

- Status: fixed
- Kind: other
- Reproducer: `simulator_test` with `GTEST_TOTAL_SHARDS=2`
- Found by: a run with fewer shards than CI's 16
- Symptom: `WritePacerTest`, which needs 20,480 fibers, aborted with "cannot map a fiber stack".
- Cause: The fixtures of `SharedCheckpointTest` and `WalLocationTest` never destroyed their schedulers, which own the fibers of killed processes. The process had 13,602 stacks before that test. The server does not leak them.
- Fix: The fixtures destroy their schedulers.
- Test: None in CI; the reproducer passes.
- Cost: none
