# A dead candidate pinned the change log and throttled its account for good

- Status: fixed
- Kind: promise
- Reproducer: `cluster/dead_candidate_pins_log_and_throttles_owner.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: With two servers, the owner made 2 commits a second, long after the other had died during a copy.
- Cause: The only candidate is kept, and it kept its snapshot for a resumption.
- Fix: The snapshot is released after `replication.rebuild_delay` without progress.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.LostCandidateReleasesItsSnapshot`
- Cost: A candidate that returns later is copied from the start.
