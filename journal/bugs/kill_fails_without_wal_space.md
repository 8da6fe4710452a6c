# A kill gets error 1021 once a full disk has left the WAL without a spare segment

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a stress test of [the fix for full disks](kill_query_fails_on_full_disk.md)
- Symptom: With 1 MiB free, 4,081 kills succeeded, and all later ones got error 1021. The target is still killed on this owner. Reads and a restart worked.
- Cause: A kill commits a revocation, and no checkpoint frees a segment on that disk.
- Fix: Exempting kills from the disk budget only postponed the error to this point. Admitting them into the last segment would postpone it again, and leave no room for a move away. A success without a commit could be undone by a failover.
- Test: `tests/integration/test_full_disk_sessions.py::test_many_kills_succeed_on_a_full_disk`, expected to fail
- Cost: None.
