# `account recover` deleted commits that had completed through a replaced member

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: Commits completed through a standby or witness while the write that replaced it was delayed. The owner attached the new witness, and was lost before that had them.
  The recovery cut the copy back to the new witness's log, and reported no loss.
- Cause: It took a log that reached the record's `min_owner_sequence` for complete. [Those commits](image_after_delayed_takeover.md) are above that sequence, and only a restarted owner read the bound in the witness's log.
- Fix: A recovery uses the higher bound. Below it, the copy keeps its records, adds those of the replaced member, and the command reports a possible loss.
- Test: `DelayedWriteTest.RecoveryWithoutTheWriterLosesNoCommit`, for a replaced standby, owner and witness
- Cost: Such a recovery reports a possible loss although it has none, and may keep records that nobody acknowledged. It waits up to 5 s for a silent replaced member.
  A replaced standby that runs release 0.4.0 does not serve its log, so only a recovery on its own server keeps these commits.
