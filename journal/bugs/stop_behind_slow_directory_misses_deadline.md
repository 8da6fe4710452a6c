# A stop behind a slow etcd handed over only three quarters of 6,000 accounts

- Status: fixed
- Kind: promise
- Reproducer: SIGTERM to the owner of 6,000 idle accounts, with a delay of 300 ms before etcd
- Found by: a tester of [the drain's groups](../drain-requests.md)
- Symptom: 4,256 to 4,760 accounts were handed over within `handover_timeout`.
- Cause: `DepartureQueue` kept at most 160 moves outstanding, each for several round trips. That allowed about 150 a second, although etcd had no queue.
- Fix: During a stop, a move counts as outstanding for at most 250 ms. So at least 500 start in a second, as before the groups, and the reproducer hands over all accounts. With a fast etcd, a group ends before that timeout.
- Test: `SlowDirectoryTest.StopHandsOverAHundredIdleAccountsPerRoundTrip`, which takes 8 round trips instead of 21
- Cost: A slow etcd or standby no longer slows a stop to under 500 starts a second. A drain, which has no deadline, keeps its limit and so the lower rate behind a distant etcd.
