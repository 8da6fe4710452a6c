# The replay of an interrupted MyISAM read starts the InnoDB snapshot

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of [the repetition of MyISAM reads](move_aborts_query_whose_function_reads_myisam.md)
- Symptom: A transaction's read of only MyISAM tables times out, and the owner later fails. The transaction then reads InnoDB tables as of that statement, or gets error 1213.
- Cause: `export_snapshots()` writes the statement's snapshot into `snapshot_sequence`, and `repeat_interruption()` keeps it as the transaction's.
- Fix: None has been attempted yet.
- Test: `tests/integration/test_interrupted_myisam_reads.py`, expected to fail. It passed with the trigger left out.
- Cost: None.
