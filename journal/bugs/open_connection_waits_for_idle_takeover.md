# An open connection of an idle account waits 3.3 s after its owner's machine is lost

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `0dbdc44e`, which caused it. No release has it.
- Symptom: An account had no use for 65 s, but an open connection. After its owner was paused or cut off, a statement waited 3.3 to 3.4 s instead of 0.4 s.
- Cause: The standby of an idle account waits 3 s longer for a silent owner, until a query of its route shows a client. A request that waits on a cached route sent none.
- Fix: A request that has waited 50 ms for its owner makes its process ask the standbys, once a second for each account (`RouteEntry::report_wait`). The first reproducer then waited 0.53 s.
- Test: `tests/faults/test_idle_takeover.py`, which waited 3.4 s without the fix and 0.5 s with it
- Cost: One small query a second from each gateway to an account's standbys, while the account has a statement of over 50 ms.
