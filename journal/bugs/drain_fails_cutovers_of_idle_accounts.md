# A drain of many idle accounts fails their cutovers

- Status: fixed
- Kind: promise
- Reproducer: `drain_fails_cutovers_of_idle_accounts.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While three servers with 1,500 idle accounts each were drained, sources took hundreds of accounts back from healthy destinations.
- Cause: The destination queued a move's record and its hand-over as work for an idle account, which waits while 256 requests to etcd are outstanding.
- Fix: Both are posted at the urgency of an account in use.
- Test: `DensityTest.HandoverOfAnIdleAccountOvertakesOtherIdleAccounts`
- Cost: None.
