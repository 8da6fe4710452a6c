# A replaced standby acknowledged commits that its replacement lacked

- Status: fixed
- Kind: loss
- Reproducer: `cluster/replaced_standby_acknowledges_commits.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The original resumed during an etcd outage. The replacement then took over without rows 2 to 4.
- Cause: Servers identified their peers by name, and a process ignored that its name had passed to another.
- Fix: Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits. The reproducer's second process is now refused at its start, so the test removes the server first.
- Test: `tests/simulator/tests/replacement_test.cpp::ReplacementTest.ReplacedStandbyAcknowledgesNothing`
- Cost: One more etcd read for each server every 2 s. The new fields of links and registrations are additive.
