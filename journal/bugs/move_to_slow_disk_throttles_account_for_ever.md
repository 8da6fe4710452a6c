# A move to a slow disk never ended, and throttled its account

- Status: fixed
- Kind: hang
- Reproducer: `cluster/move_to_slow_disk_throttles_account_for_ever.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: With syncs of 400 ms, the move stayed in `switching` and the account fell to 8 commits a second.
- Cause: Every probe counted as progress, although none was fast enough for a cutover.
- Fix: Only a probe that passes counts. Neither an improvement nor a new feed restarts the timeout; both did in a first version. With that alone the move stayed in `catching_up`: slow syncs had shrunk its chunks to 16 KiB. The latency of the smallest chunk is now the baseline, and the same holds for the delay window of bulk connections.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.MoveFailsIfItsProbesStaySlow`
- Cost: The account can still be throttled until the move fails, after `moves.stall_timeout`.
