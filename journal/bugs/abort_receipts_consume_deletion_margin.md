# On a small and nearly full disk, aborts use up the margin of deletions

- Status: fixed
- Kind: promise
- Reproducer: `abort_receipts_consume_deletion_margin.py`
- Found by: the independent check of the last fixes
- Symptom: With 40 of 640 MiB free, 4,561 disconnections under a row lock cost 16 MiB. Another account's `DELETE` and
  `DROP` then got error 1021. An 11 GB disk passed 17,030 aborts. `f901cce` does not have this bug.
- Cause: By reading, each [abort receipt](full_disk_omits_abort_receipt.md) takes a WAL block and is admitted down to
  the deletions' own limit, so the WAL allocates another segment.
- Fix: While the margin is in use, the WAL waits for the checkpoint that recycles a segment instead of creating a spare. Receipts use only [their account's allowance](aborts_on_full_disk_block_other_accounts_dump.md), and the limit of deletions moves by what that has admitted.
- Test: `tests/integration/test_full_disk_sessions.py::test_aborts_leave_the_margin_to_deletions`
- Cost: On such a disk, commits wait for a new segment if a whole one fills before a checkpoint ends. An account whose allowance is used up can no longer delete in a transaction after an abort.
