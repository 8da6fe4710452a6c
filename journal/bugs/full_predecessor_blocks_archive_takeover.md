# A returned standby without space for the archived commits took over, and nobody served

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix of its takeover](witness_share_blocks_takeover.md)
- Symptom: After a witness's log has been released, the owner is lost, and the standby returns with too little disk space for the archived commits. Nobody served, and `account recover` on that server kept 121 of 500 rows. The command reported a possible loss.
- Cause: The check before the takeover read only the first archived commit, and the record then kept the witness's server from taking over. This was a regression of `4317b10d`.
- Fix: The predecessor appends the archived commits before it takes over, so neither a full disk nor a damaged object can stop it halfway. It does not begin if their stored size exceeds the usable space.
  A recovery [fails](../recovery.md#invariant) while the commits of the archive or a witness do not fit.
- Test: `tests/integration/test_full_predecessor.py`
- Cost: A predecessor replays the gap even if the owner returns meanwhile. Commits that compress well can still fill its disk up to `storage.min_free_space`.
