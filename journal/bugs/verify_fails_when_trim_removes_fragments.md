# `verify` failed when a trim removed the fragments of a large commit

- Status: fixed
- Kind: availability
- Reproducer: `verify_fails_when_trim_removes_fragments.py`
- Found by: The independent check of `6ef244d5`; 0.4.0 has the bug too.
- Symptom: `verify` of an intact account failed with "a staged transaction's fragments have been removed".
- Cause: A stream advanced its retention pin when it returned a commit's record, and its caller read the fragment file afterwards.
  Restores and clones read in the same way.
- Fix: A stream of applied commits keeps each batch pinned until the next read.
- Test: `StagingTest.AStreamPinsTheFragmentsOfItsLatestRecords`
- Cost: None.
