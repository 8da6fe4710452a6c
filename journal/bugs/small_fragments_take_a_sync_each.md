# Each small fragment of a staged commit waited for a sync of its own

- Status: fixed
- Kind: hang
- Reproducer: the test; simulator seed 23001409 at `74f64b4`
- Found by: the simulator
- Symptom: A commit of 400 KB held its locks for over 2 s. The simulator had long excused that time in its other stall check.
- Cause: Syncs of varying duration shrink the window of fragments in flight to one, whatever its size. The simulator draws
  fragments as small as 1 KiB. A real server has small ones only at the end of a large row or of a database's changes.
- Fix: The window always admits 16 KiB.
- Test: `StagingTest.SmallFragmentsShareSyncsOfVaryingDuration`
- Cost: A small commit can queue behind 16 KiB more.
