# No read succeeded while the standby accepted no new connections

- Status: fixed
- Kind: hang
- Reproducer: `cluster/unconfirmed_reads_never_remove_standby.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: Every login failed with error 1053, and the standby stayed.
- Cause: Confirmations need connections of their own, while heartbeats went on over established ones.
- Fix: After 300 ms without an answer, the link's connection carries the confirmations for 5 s. Removing the standby was rejected, since all servers can share the fault.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.ReadsAreConfirmedWithoutANewConnection`
- Cost: During the fault, reads wait 300 ms every 5 s.
