# A read of a MyISAM table starts the snapshot of InnoDB tables

- Status: fixed
- Kind: wrong answer
- Reproducer: `myisam_read_starts_innodb_snapshot.py`
- Found by: An independent check of `6337062d`.
- Symptom: With `autocommit = 0`, the first read of an InnoDB table misses the commits since an earlier read of a MyISAM table.
- Cause: Every engine used the transaction's snapshot.
- Fix: [That of the stale counter](procedure_reads_stale_myisam_counter.md). The read still opens the transaction, and so fixes its isolation level.
- Test: `tests/differential/test_program_locks.py::test_only_innodb_tables_start_and_read_the_snapshot`
- Cost: None.
