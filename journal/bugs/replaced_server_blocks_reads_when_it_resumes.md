# A replaced server that ran for a moment blocked all reads on the owner

- Status: fixed
- Kind: hang
- Reproducer: `cluster/replaced_server_blocks_reads_when_it_resumes.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: No login succeeded, and new accounts got no standby.
- Cause: The first message of any link overwrote the sender's cached address.
- Fix: Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits.
- Test: `tests/simulator/tests/replacement_test.cpp::ReplacementTest.ReplacedStandbyAcknowledgesNothing`
- Cost: One more etcd read for each server every 2 s. The new fields of links and registrations are additive.
