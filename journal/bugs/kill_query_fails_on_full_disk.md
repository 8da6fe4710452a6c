# `KILL QUERY` gets error 1021 on a completely full disk

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the session fixes
- Symptom: The target is interrupted with error 1317, but the `KILL QUERY` gets error 1021, although it took effect. Connectors send it for query timeouts, also of reads. An idle target behind a gateway gives the error too. f901cce returns OK.
- Cause: A regression: a kill now commits a revocation, so that it survives a failover, and `SessionKiller::commit_kill` returns that commit's `kNoSpace`.
- Fix: Revocations skip the disk budget, because the WAL's segments are allocated in advance. They still need a spare segment, so that kills cannot use up the one that a move away needs. Ignoring `kNoSpace` would acknowledge a kill that a failover can undo.
- Test: `tests/integration/test_full_disk_sessions.py::test_kill_query_succeeds_on_a_full_disk`
- Cost: Each kill may use some hundred bytes of the free-space margin. Once the WAL has entered its spare segment and no checkpoint can free another, [a kill still gets error 1021](kill_fails_without_wal_space.md).
