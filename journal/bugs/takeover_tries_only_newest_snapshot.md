# A witness's takeover and `restore --from-account` failed on a damaged snapshot although the log was complete

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: Each repetition chose the same snapshot, until the owner's check marked it. A takeover has no owner.
- Cause: Only `restore --all` fell back to an earlier base.
- Fix: A server that finds a snapshot of its own archive damaged twice marks it, and fails with a retryable error. The next attempt uses an earlier base.
- Test: `tests/integration/test_archive_damage.py::test_restore_from_an_account_falls_back_from_damaged_snapshots`. The takeover was run once by hand, with two damaged snapshots.
- Cost: A takeover waits 30 s after each damaged snapshot. The server logs the damage, but `archive status` does not list it.
