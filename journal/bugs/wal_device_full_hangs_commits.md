# Commits hung when the WAL's file system was full

- Status: fixed
- Kind: hang
- Reproducer: `storage/wal_device_full_hangs_commits.py`
- Found by: the independent storage check
- Symptom: No commit got a reply, although recycling needed no new space.
- Cause: The writer waited for a new segment, and the checkpoint that would have released one waited for the writer.
- Fix: When the next spare segment cannot be created, commits wait before they reach the WAL, and a checkpoint starts at
  once. They fail with "nearly full" after 10 s.
- Test: `tests/integration/test_disk_faults.py::test_wal_recycles_its_segments_on_a_full_device`
- Cost: None.
