# A kill gets error 1021 once a full disk's allowance or WAL space is used up

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a stress test of [the fix for full disks](kill_query_fails_on_full_disk.md)
- Symptom: After a server's kills have used a sixteenth of the free-space margin, some thousands by default, later ones get error 1021 until space returns. The target is still killed on this owner.
- Cause: A kill commits a revocation, which needs disk space.
- Fix: Exempting kills from the disk budget let one account use up the margin of all deletions, and with 1 MiB free the WAL still refused them after 4,081 kills. A success without a commit could be undone by a failover.
- Test: `tests/integration/test_full_disk_sessions.py::test_many_kills_succeed_on_a_full_disk`, expected to fail
- Cost: None.

`test_kills_leave_the_margin_to_deletions` once got error 1021 for its `DELETE`. By reading, the test filled the disk while the
server was still allocating a reserve of 32 MiB, which left 2 MiB instead of 34. It now waits for those files. The race did not
recur in 128 runs of `fa871b1`, so this cause is not proven.
