# A lost standby stalls writes for over 2 s behind a slow etcd

- Status: open
- Kind: promise
- Reproducer: `lost_standby_stalls_writes_behind_slow_etcd.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With 2,500 idle accounts and an etcd that answered in 200 ms, a paused standby stalled writes for 3 to 4 s. One account alone stalls for 2.3 to 2.8 s at 400 ms.
- Cause: The removal takes five or more round trips to etcd in sequence: the probe's read, the search for a witness, its address, reads before and after the choice, and the write.
- Fix: Not attempted. A list of witnesses that the process keeps ready would leave one read and one write. The read before a removal must stay.
- Test: `tests/integration/test_slow_etcd.py::test_removal_of_a_standby_takes_few_round_trips`, expected to fail
- Cost: None.
