# `KILL QUERY` gets error 1021 on a completely full disk

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the session fixes
- Symptom: The target is interrupted with error 1317, but the `KILL QUERY` gets error 1021, although it took effect. Connectors send it for query timeouts, also of reads. An idle target behind a gateway gives the error too. f901cce returns OK.
- Cause: A regression: a kill now commits a revocation, so that it survives a failover, and `SessionKiller::commit_kill` returns that commit's `kNoSpace`.
- Fix: Revocations may use a sixteenth of the free-space margin, while the WAL has a spare segment. The first fix had no such limit: the independent check of disks used up the whole margin with 150,000 kills, and another account could no longer delete (`test_kills_leave_the_margin_to_deletions`). Ignoring `kNoSpace` would acknowledge a kill that a failover can undo.
- Test: `tests/integration/test_full_disk_sessions.py::test_kill_query_succeeds_on_a_full_disk`
- Cost: Beyond that allowance, [a kill still gets error 1021](kill_fails_without_wal_space.md).
