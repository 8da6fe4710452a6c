# On a small and nearly full disk, aborts use up the margin of deletions

- Status: open
- Kind: promise
- Reproducer: `abort_receipts_consume_deletion_margin.py`
- Found by: the independent check of the last fixes
- Symptom: With 40 of 640 MiB free, 4,561 disconnections under a row lock cost 16 MiB. Another account's `DELETE` and
  `DROP` then got error 1021. An 11 GB disk passed 17,030 aborts. `f901cce` does not have this bug.
- Cause: By reading, each [abort receipt](full_disk_omits_abort_receipt.md) takes a WAL block and is admitted down to
  the deletions' own limit, so the WAL allocates another segment.
- Fix: Not attempted. Stopping receipts earlier would make [the failures of locking
  statements](aborts_on_full_disk_block_other_accounts_dump.md) start earlier.
- Test: `tests/integration/test_full_disk_sessions.py::test_aborts_leave_the_margin_to_deletions`, expected to fail
- Cost: None.
