# A transaction cannot read a MyISAM table that is newer than its snapshot

- Status: fixed
- Kind: other
- Reproducer: `myisam_read_fails_after_truncate_or_swap.py`
- Found by: An independent check of `765db83a`.
- Symptom: Error 1412 after another session's `TRUNCATE`, `RENAME` or `ALTER`. `CHECKSUM TABLE` reads old rows.
- Cause: `open_snapshot` checked the table against the transaction's snapshot, which `CHECKSUM TABLE` also read.
- Fix: Both use the snapshot that a query of the table reads.
- Test: `tests/differential/test_program_locks.py::test_transaction_reads_a_myisam_table_that_is_newer_than_its_snapshot`
- Cost: None.
