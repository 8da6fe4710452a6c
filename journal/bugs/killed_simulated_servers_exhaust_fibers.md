# The fibers of killed servers made later simulator tests refuse connections

- Status: fixed
- Kind: hang
- Reproducer: `simulator_test --gtest_filter='*Witness*'`
- Found by: a developer
- Symptom: `WitnessFaultTest.PowerLossAtEachStepLosesNoCommit/3` failed after the other tests of that filter, and passed alone. The account never converged,
  since every new connection to the witness was closed before its greeting.
- Cause: The simulator leaked the fibers of each killed process. They still counted in `Fiber::get_capacity_usage()`, which belongs to the test program and not to
  a simulated server. At 26,765 fibers, `StreamServer` refused all connections, as a real server must. So a shard's result depended on which tests shared it, and on `vm.max_map_count`.
- Fix: The end of a simulation releases those fibers and their stacks. Their objects still leak, since they cannot be unwound. No schedule changes.
- Test: `SchedulerTest.KilledServerLeavesNoFibersToLaterSimulations`, and the reproducer.
- Cost: None. The server is unchanged.
