# Backpressure from a lagging spill has no timeout

- Status: fixed
- Kind: promise
- Reproducer: the test; it was not shown on real processes
- Found by: a tester's reading of `aff01b7b`
- Symptom: While a replica's spill of a record queue hangs, its owners delay commits of 64 KiB or more without a limit.
- Cause: The timeout of `ReplicaAdmission` covered only checkpoints.
- Fix: After 10 s of uninterrupted lag, a spill causes no more [backpressure](../replica-backpressure.md). The link then waits at the queue's limit, and its owner removes the standby.
- Test: `ReplicaAdmissionTest.BackpressureOfALaggingSpillTimesOut`
- Cost: None.
