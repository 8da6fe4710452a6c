# SIGTERM did not hand over an account that was moving

- Status: fixed
- Kind: promise
- Reproducer: `cluster/sigterm_skips_handover_of_moving_account.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The stop took 32 s, the account failed over, and a session lost its temporary table.
- Cause: An owner left its server only if the account had no move.
- Fix: When the owner must leave and its standby is ready, a move to a third server that has not converged fails.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.PlannedStopEndsAMoveToAThirdServer`
- Cost: The move must be repeated.
