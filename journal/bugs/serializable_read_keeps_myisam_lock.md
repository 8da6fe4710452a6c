# Under `SERIALIZABLE`, a read keeps its lock on a MyISAM row

- Status: open
- Kind: client error
- Reproducer: Six `SERIALIZABLE` transactions read a MyISAM row and then update it.
- Found by: The independent check of `9c62782a`.
- Symptom: 464 of 600 got error 1213 in release 0.4.0, and none in MariaDB.
- Cause: `get_lock_mode()` applies `locks_plain_reads` to every engine.
- Fix: None yet. Without the lock, the read would be [stale](procedure_reads_stale_myisam_counter.md).
- Test: `tests/differential/test_program_locks.py::test_serializable_read_keeps_no_lock_on_a_myisam_row`, expected to fail
- Cost: None.
