# All commits hung after a used WAL segment was deleted

- Status: fixed
- Kind: hang
- Reproducer: `storage/missing_old_wal_segment_hangs_commits.py`
- Found by: the independent storage check
- Symptom: Once the spare segment was full, no commit got a reply, while `status` showed the server as ready.
- Cause: The segment pool repeated the rename of the missing file for ever, and created no segment meanwhile.
- Fix: A released segment that cannot be renamed or removed is skipped. A spare segment that is missing or truncated is
  created again.
- Test: `tests/unit/wal/wal_test.cpp::ContinuesWithoutAReleasedOrSpareSegment`
- Cost: None.
