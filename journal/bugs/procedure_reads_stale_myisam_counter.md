# A transaction reads a MyISAM table at its snapshot

- Status: open
- Kind: wrong answer
- Reproducer: A transaction reads any table, locks an InnoDB row as a mutex, reads a MyISAM counter and increments it.
- Found by: The independent check of `9c62782a`.
- Symptom: Numbers repeat: release 0.4.0 issued 115 distinct ones in 600 calls. MariaDB reads the newest row. `FOR UPDATE` avoids it.
- Cause: A read either uses the snapshot, or locks until the transaction ends.
- Fix: None yet. A shared lock read the newest row, but [made most calls deadlock](procedure_on_myisam_table_deadlocks.md). Locking only once there is a snapshot (not built) would do so after two reads. It needs an unlocked read of the newest version that a replay can repeat.
- Test: `tests/differential/test_program_locks.py::test_transaction_reads_the_newest_myisam_row`, expected to fail
- Cost: None.
