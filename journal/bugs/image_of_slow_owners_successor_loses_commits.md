# The successor of an owner with a slow disk served from an old image

- Status: fixed
- Kind: loss
- Reproducer: the test, in the simulator
- Found by: reading the code
- Symptom: An owner with a slow disk promotes its standby. That crashes before its first write of the record, and starts from a block-level image of two seconds earlier. It served without 10 acknowledged commits, which the former owner had.
- Cause: This promotion stored neither a witness nor `min_owner_sequence`, so the restarted owner had nothing to compare its log with.
- Fix: It stores the sequence that the standby has acknowledged. An earlier image then waits for `account recover`, which loses nothing on the former owner.
- Test: `ReplacedMemberTest.ImageOfTheSuccessorOfASlowDiskLosesNoCommit`
- Cost: None. An image from after the promotion's write was sent [still lacks commits](image_during_slow_owners_promotion_loses_commits.md).
