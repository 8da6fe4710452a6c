# `restore --all` did not notice that an account's newest object was lost

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: an independent check that damaged each of 26 objects in six ways
- Symptom: With a server's newest pack deleted or its index damaged, its accounts were created without their last archived commits. With the snapshot of a drop damaged, the account came back live.
- Cause: The end of a history and its name came from the intact objects alone.
- Fix: The servers' states prove a later end and a later name, and so does the manifest of a damaged snapshot. A damaged pack that no state covers stops the accounts that it may continue, until `--to-time` names an earlier time.
  A deleted object that is newer than the last state leaves the same archive as one that was never uploaded.
- Test: In `tests/integration/test_archive.py`, `test_lost_newest_pack_creates_no_account_that_it_continues` and `test_dropped_account_with_a_damaged_snapshot_stays_dropped`
- Cost: A restore reads one more object for each server.
