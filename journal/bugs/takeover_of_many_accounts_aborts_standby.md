# A standby aborted when it took over 18,000 accounts

- Status: fixed
- Kind: crash
- Reproducer: `density/takeover_of_many_accounts_aborts_standby.py`
- Found by: the stress test of density
- Symptom: After a kill of the owner, the standby stopped with "cannot map a fiber stack", so both copies were down.
- Cause: Each account took a fiber for its actor and one for its directory write, without a bound.
- Fix: [A scheduler](../dense-failover.md) bounds actors and their requests, and pools bound catch-ups and copy checks.
- Test: `DensityTest` of the simulator checks the bound on requests through the order of takeovers. `bench/run dense-kill --idle-accounts 25000` runs the full size.
- Cost: Idle accounts wait for their takeover behind those with clients.
