# An image from during a delayed write of the directory serves without the last commits

- Status: open
- Kind: loss
- Reproducer: the model only
- Found by: the model of witnesses
- Symptom: The write that names a new witness is delayed, and commits meanwhile complete on the old pair. That happens if an owner returns while its standby's takeover
  is in flight, or if the replacement of a working member takes over 250 ms. If the account's owner then crashes before the witness has those commits, and starts from
  a block-level image that was taken after the write was sent but before them, it serves without them. The former member has them.
- Cause: The write stores the sequence from when it was sent.
- Tried: Pausing commits until the write has its result closes it. But etcd with a full quota then stopped the account for the whole alarm, against the promise that commits
  need no etcd, so the pause is bounded. A standby that refused feeds during its takeover would have the same cost. Not built: feeding the new witness before the
  write, and a restarted owner that asks its former member.
- Test: `tests/model/test_open_bugs.py`, which is expected to fail
