# A copy to a server with write errors was retried for ever

- Status: fixed
- Kind: hang
- Reproducer: `cluster/failing_copy_is_retried_for_ever.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The account had no standby beside a healthy server, and a move stayed in `copying`.
- Cause: Each new attempt counted as progress.
- Fix: After three I/O errors or damaged transfers, a move fails and a standby goes to another server. A catch-up counts as progress only once it has sent bytes. A server that was given up is chosen again after 2 s if no other can take the copy.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.CopyToAFailingDiskIsGivenUp`
- Cost: None.
