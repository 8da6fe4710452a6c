# On a nearly full disk, one account's aborts fail other accounts' locking statements

- Status: open
- Kind: promise
- Reproducer: `aborts_on_full_disk_block_other_accounts_dump.py`
- Found by: the independent check of the last fixes
- Symptom: With 15 MiB free of a margin of 40 MiB, 308 connections closed in a locking transaction. Then another account
  got error 1213 for `mariadb-dump` and `FOR UPDATE`, until space returned. `f901cce` does not have this bug.
- Cause: Below half of the margin, [abort receipts](full_disk_omits_abort_receipt.md) share one allowance for the whole
  server.
- Fix: Without receipts, a replay could miss a lost lock. Without the bound, receipts could use the space that all
  accounts' deletions need. An allowance for each account was not tried.
- Test: `tests/integration/test_full_disk_sessions.py::test_abort_receipts_are_bounded_beyond_the_margin_of_deletions`, expected to fail with 15 MiB; it uses one account
- Cost: None.
