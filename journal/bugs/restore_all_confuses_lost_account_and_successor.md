# `restore --all` preferred a lost account to its successor, and revived it after a purge

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After "Restoring one lost account", a later restore could lack the successor's first commits. Once the successor was dropped or purged, the lost account returned live.
- Cause: An account without a copy cannot archive its drop, and the successor had no creation time.
- Fix: The successor begins with a restore commit, which dates it. Once that is archived, the lost account gets the marker `superseded-TIME`, and is not restored live from that time on. An owner that still has the account deletes the marker.
- Test: `tests/integration/test_archived_accounts.py`, `test_successor_replaces_a_lost_account_for_good`
- Cost: A restore from the cluster's own archive waits for the successor's first upload. Accounts that an earlier release has replaced have no marker.
