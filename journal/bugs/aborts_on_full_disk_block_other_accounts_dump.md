# On a nearly full disk, one account's aborts fail other accounts' locking statements

- Status: fixed
- Kind: promise
- Reproducer: `aborts_on_full_disk_block_other_accounts_dump.py`
- Found by: the independent check of the last fixes
- Symptom: With 15 MiB free of a margin of 40 MiB, 308 connections closed in a locking transaction. Then another account
  got error 1213 for `mariadb-dump` and `FOR UPDATE`, until space returned. `f901cce` does not have this bug.
- Cause: Below half of the margin, [abort receipts](full_disk_omits_abort_receipt.md) share one allowance for the whole
  server.
- Fix: An account may use only as much of the allowance as then remains, so one account leaves half of it, and ten leave a thousandth. The allowance is an eighth of the margin instead of a sixteenth. A record no longer costs a WAL block while checkpoints have room to recycle those. Without receipts, a replay could miss a lost lock.
- Test: `tests/integration/test_full_disk_sessions.py::test_account_that_uses_up_its_allowance_leaves_a_neighbour_its_share`, `test_abort_receipts_are_bounded_beyond_the_margin_of_deletions`
- Cost: The account that has used up its share still gets error 1213 until space returns.
