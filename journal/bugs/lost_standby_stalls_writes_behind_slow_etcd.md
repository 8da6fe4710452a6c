# A lost standby stalls writes for over 2 s behind a slow etcd

- Status: fixed
- Kind: promise
- Reproducer: `lost_standby_stalls_writes_behind_slow_etcd.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With 2,500 idle accounts and an etcd that answered in 200 ms, a paused standby stalled writes for 3 to 4 s. One account alone stalls for 2.3 to 2.8 s at 400 ms.
- Cause: The removal takes five or more round trips to etcd in sequence: the probe's read, the search for a witness, its address, reads before and after the choice, and the write.
- Fix: `SuccessorCache` keeps the possible witnesses and their addresses ready, the probe's read counts as the read before the removal, and the connection to etcd is open and checked in advance. That leaves one read and one write. See [waiting clients](../waiting-clients.md).
- Test: `tests/integration/test_slow_etcd.py::test_removal_of_a_standby_takes_few_round_trips`, `SlowDirectoryTest.LostMemberCostsAClientTheProbesReadAndOneWrite`
- Cost: Each server lists its ring successors about every 2 minutes. While etcd is slow, a witness is chosen from registrations of that age, so it may be a draining server, or miss a zone that is new.
