# A standby stayed in its owner's zone after the other zone had returned

- Status: fixed
- Kind: promise
- Reproducer: `cluster/standby_stays_in_zone_of_owner.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: After an outage of 10 s, both copies remained in one zone.
- Cause: An owner reviewed only inherited standbys, and only once.
- Fix: The review repeats every 30 s while no other zone has a peer. The replacement must be in another zone, or the standby would move between the servers of one.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.StandbyReturnsToTheOtherZone`
- Cost: In a fleet with one named zone, each server lists its ring successors every 30 s.
