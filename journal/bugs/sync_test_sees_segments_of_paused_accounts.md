# The test of WAL syncs counted the archive's segments of paused accounts

- Status: no bug; the test was wrong
- Kind: test
- Reproducer: In the test, wait for the archive before the data set is loaded, and for 5 s before the load starts. It then failed in 3 of 3 runs.
- Found by: `test_commits_sync_the_wal_once_per_group_and_no_other_file`, in a full run on a starved machine
- Symptom: The trace had one sync of each account's archive directory.
- Cause: An account that pauses gets a segment for an eighth of `archive.segment_size`, as documented, and the data set exceeds that 1 MiB.
  If the data set was in a pack, and the load generator needed two upload intervals to start, the segments fell into the trace.
- Fix: The test raises `archive.segment_size`, so that the data set is below that size. The workload and the assertions are unchanged. The reproducer passed in 3 of 3 runs.
- Test: `tests/integration/test_load.py::test_commits_sync_the_wal_once_per_group_and_no_other_file`
- Cost: None
