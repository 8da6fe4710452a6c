# `drain` ended while the server held the only history of an account

- Status: fixed
- Kind: promise
- Reproducer: `cluster/drain_ends_before_history_has_arrived.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: Both servers restarted during the fetch, and `drain` reported success.
- Cause: A retired copy took an unanswered check as proof that its history was not needed.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. An unanswered check leaves the need unknown, and `drain` waits.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.SourceIsNeededWhileTheOwnerCannotBeAsked`
- Cost: `drain` waits while the new owner of a retired copy is unreachable.
