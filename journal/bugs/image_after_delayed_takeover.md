# An image from during a delayed write of the directory served without the last commits

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the model of witnesses
- Symptom: The write that names a new witness is delayed, and commits meanwhile complete on the old pair. That happens if an owner returns while its standby's takeover
  is in flight, or if the replacement of a working member takes over 250 ms. If the account's owner then crashed before the witness had those commits, and started from
  a block-level image that was taken after the write was sent but before them, it served without them. The former member had them.
- Cause: The write stores the sequence from when it was sent.
- Fix: The record names the replaced member. A restarted owner adopts that member's log, unless the witness shows that it has those commits; see [the invariants and the options](../witnesses.md#replaced-members).
  The first attempt paused commits until the write had its result. etcd with a full quota then stopped the account, so that pause is bounded.
- Test: `DelayedWriteTest.ImageOfTheWriterLosesNoCommit`, for a replaced standby, owner and witness, and `MemberModelTest`, which no longer assumes a pause
- Cost: An owner that crashes between the write and the witness's first attach needs the replaced member or `account recover`, as it does just before the write.
  The replacement of a witness with an empty log takes a second write of the record. New fields in the record, the witness's label and the protocol; release 0.4.0 ignores them.
