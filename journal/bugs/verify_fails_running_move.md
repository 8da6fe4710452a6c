# `verify` made a running move fail

- Status: fixed
- Kind: promise
- Reproducer: `cluster/verify_fails_running_move.py`
- Found by: the independent check "full scale"
- Symptom: The move reported an exhausted pinned-bytes budget although it had no tail.
- Cause: The tail was measured from the oldest pin of any kind, and `verify` pins the whole history.
- Fix: The tail is at most what the account has written since the copy began.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.OtherPinsDoNotCountAsTheTailOfAMove`
- Cost: None.
