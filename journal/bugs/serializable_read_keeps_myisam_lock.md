# Under `SERIALIZABLE`, a read keeps its lock on a MyISAM row

- Status: fixed
- Kind: client error
- Reproducer: Six `SERIALIZABLE` transactions read a MyISAM row and then update it.
- Found by: The independent check of `9c62782a`.
- Symptom: 464 of 600 got error 1213 in release 0.4.0, and none in MariaDB.
- Cause: `get_lock_mode()` applies `locks_plain_reads` to every engine.
- Fix: Outside functions and triggers, such a read takes no lock and sees [the newest row](procedure_reads_stale_myisam_counter.md).
- Test: `tests/differential/test_program_locks.py::test_serializable_read_keeps_no_lock_on_a_myisam_row`
- Cost: As in MariaDB, `SERIALIZABLE` no longer protects a read and a later update of a MyISAM row. `FOR UPDATE` does.
