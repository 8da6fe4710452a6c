# A returned standby without space for the archived commits takes over, and nobody serves

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix of its takeover](witness_share_blocks_takeover.md)
- Symptom: After a witness's log has been released, the owner is lost, and the standby returns with too little disk space for the archived commits. Nobody serves, and `account recover` on that server omits those commits. The command reports a possible loss.
- Cause: `is_gap_archived()` ignores the free space, and the record then keeps the witness's server from taking over. `add_archived_commits()` only logs the disk's error. The takeover is a regression of `4317b10d`; the recovery kept 121 of 500 rows.
- Fix: None has been attempted yet.
- Test: `tests/integration/test_full_predecessor.py`, expected to fail. It passed with the trigger left out.
- Cost: None.
