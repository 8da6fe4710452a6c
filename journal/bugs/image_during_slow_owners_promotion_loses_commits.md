# An image taken while a slow owner promotes its standby lacks commits

- Status: open
- Kind: loss
- Reproducer: the test, in the simulator
- Found by: the review of [the fix for earlier images](image_of_slow_owners_successor_loses_commits.md)
- Symptom: An owner with a slow disk sends the write that promotes its only standby. A block-level image of the standby's disk is taken before etcd applies it. The standby then crashes before its own first write of the record, and starts from that image.
  It serves without the commits that completed in between, although the former owner has them. With a commit every 20 ms, 10 were missing if the write took 200 ms, and 23 if it took 450 ms.
- Cause: The owner goes on committing until the write has its result. The record's `min_owner_sequence` covers only what the standby had acknowledged before the write, so the image passes the check.
- Fix: None. An attempt called `pause_commits()` before the promotion, as the assignment of a witness does. The owner then never sent the promotion, and an existing simulator test no longer ended. That was not traced; the function waits for the owner's own commits, which a failed disk may never complete.
  By reading, a pause would also end after 250 ms without a result, so a slower write would still lose commits. Not tried: a restarted successor could compare its log with its predecessor's, as with a witness's `replaced_member`.
- Test: `tests/simulator/test_open_bugs.py`, with `ImageDuringThePromotionByASlowDiskLosesNoCommit`, is expected to fail
- Cost: None.
