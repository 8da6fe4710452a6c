# A running move kept an account on a full disk

- Status: fixed
- Kind: promise
- Reproducer: `cluster/running_move_blocks_evacuation_of_full_disk.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: Writes failed with error 1021 while the copy to a third server went on.
- Cause: An owner left its server only if the account had no move.
- Fix: When the owner must leave and its standby is ready, a move to a third server that has not converged fails.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.PlannedStopEndsAMoveToAThirdServer`
- Cost: The move must be repeated.
