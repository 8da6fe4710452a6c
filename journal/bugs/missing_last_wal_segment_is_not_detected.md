# A server started without its newest WAL segment and lost its commits

- Status: fixed
- Kind: loss
- Reproducer: `storage/missing_last_wal_segment_is_not_detected.py`
- Found by: the independent storage check
- Symptom: With one copy, about 60 acknowledged commits were gone after the start, and `verify` exited with 0.
- Cause: The scan ended the log at the boundary of an absent segment, and the spare segment that showed the gap was then
  removed.
- Fix: The start is refused if the segment at the end of the log is absent while a higher one exists.
- Test: `tests/unit/wal/wal_test.cpp::RefusesAMissingLastSegment`
- Cost: None.
