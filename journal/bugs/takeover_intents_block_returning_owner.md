# Takeover intents block an owner that returns while etcd accepts no write

- Status: open
- Kind: hang
- Reproducer: the tests
- Found by: an independent check of [the intents](../takeover-intents.md), which caused it
- Symptom: The owner of over 256 accounts was silent for 1 s while etcd was at its quota, or etcd failed during that second. Its accounts that were not in use then waited for etcd, although both servers ran.
- Cause: Only a write of the record ends an intent. The standby added them at the first verdict of its failure detector, which needs only a read.
- Fix: Partial. A standby adds intents only after a write of its registration has succeeded, and only if the owner refuses connections or has been silent for the delay of idle accounts (over 3 s).
  An owner whose process has ended needs etcd for its start anyway. This order remains: a longer silence, then a failure of etcd before the takeovers end, then the owner's return. The remaining accounts serve again when etcd does.
  - Ending the intent on the disk alone would let an image that still has it take over without the later commits, which the model check shows as a loss.
  - The intents stay, since [the earlier bug](standby_restart_interrupts_paced_takeovers.md) takes only two faults, and lasts until an operator acts.
- Test: `SecondCrashTest.OwnerReturnsWhileTheDirectoryIsAtItsQuota` and `DirectoryFailsDuringAShortPauseOfTheOwner`. `tests/simulator/test_open_bugs.py`, with `OwnerReturnsAfterTheDirectoryHasFailedDuringTheTakeovers`, is expected to fail.
- Cost: One write to etcd before each collection of intents. A standby that restarts in the first seconds of its owner's silence has none.
