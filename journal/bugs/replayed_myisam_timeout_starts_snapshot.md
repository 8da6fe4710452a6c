# The replay of an interrupted MyISAM read starts the InnoDB snapshot

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of [the repetition of MyISAM reads](move_aborts_query_whose_function_reads_myisam.md)
- Symptom: A transaction's read of only MyISAM tables times out, and the owner later fails. The transaction then reads InnoDB tables as of that statement, or gets error 1213.
- Cause: `export_snapshots()` writes the statement's snapshot into `snapshot_sequence`, and `repeat_interruption()` keeps it as the transaction's.
- Fix: The record still fills `snapshot_sequence` for release 0.4.0, and `lacks_transaction_snapshot` tells later releases that it is not the transaction's.
- Test: `tests/integration/test_statement_snapshots.py::test_interrupted_myisam_read_starts_no_snapshot`
- Cost: 3 bytes in the record of such a statement. An owner of release 0.4.0 ignores the field.
