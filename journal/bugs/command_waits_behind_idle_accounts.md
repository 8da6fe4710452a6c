# A command for an idle account of a lost server waits behind the other idle accounts

- Status: fixed
- Kind: failed command
- Reproducer: Kill the owner of 2,500 idle accounts while etcd answers in 100 to 200 ms, and run a command for one of them a second later.
- Found by: a tester of `062a9ae9` (`WritePacer`)
- Symptom: 7 to 13 of 21 commands failed after 10 s with `no answer from server` or `does not serve account`. With a silent server, commands also waited for the idle accounts' delay of 3 s.
- Cause: Only a SQL client made an account urgent. A command asked just the lost owner, so the standby never learned that anyone waited.
- Fix: After a transient failure, `call_owner` and `verify` report the demand to the account's servers. An earlier release ignores that parameter. The reproducer's commands now take 0.4 to 2.3 s.
- Test: `tests/integration/test_idle_takeover.py`
- Cost: One read from etcd and one admin request to each of those servers, for each retry.
