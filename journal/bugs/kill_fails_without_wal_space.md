# A kill gets error 1021 once a full disk's allowance or WAL space is used up

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a stress test of [the fix for full disks](kill_query_fails_on_full_disk.md)
- Symptom: After an account's kills have used its allowance, later ones get error 1021 until space returns. The target is still killed on this owner. By default that takes tens of thousands of kills, or about 7,000 if another program has left less than an eighth of the margin.
- Cause: A kill commits a revocation, which needs disk space.
- Fix: Partial. A repeated kill of a statement commits nothing. A kill no longer costs a WAL block while checkpoints have room, and [no account can use up the others' allowance](aborts_on_full_disk_block_other_accounts_dump.md). No fix can admit every kill: each needs a record in the change log, which has no gaps, and a success without a commit could be undone by a failover. Exempting kills from the disk budget let one account use up the margin of all deletions.
  A second reading found one more option, and rejected it: a statement that kills itself needs no revocation, since its repetition kills it again. That would make the test pass, but help no driver, which sends the `KILL` on another connection.
- Test: `tests/integration/test_full_disk_sessions.py::test_many_kills_succeed_on_a_full_disk`, and `test_kills_of_many_statements_succeed_on_a_full_disk`, which is expected to fail with 1 MiB free
- Cost: None.

`test_kills_leave_the_margin_to_deletions` once got error 1021 for its `DELETE`. By reading, the test filled the disk while the
server was still allocating a reserve of 32 MiB, which left 2 MiB instead of 34. It now waits for those files. The race did not
recur in 128 runs of `fa871b1`, so this cause is not proven.
