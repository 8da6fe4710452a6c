# One corrupt read marked an intact object as damaged for ever

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The marker hid the segment from all readers.
- Cause: The check trusted a single read.
- Fix: It reads the object again before it writes the marker.
- Test: `AccountCheckTest.OnlyRepeatedCorruptionMarksASegment`
- Cost: None.
