# A `SERIALIZABLE` function in an autocommit `SELECT` lost updates

- Status: fixed
- Kind: loss
- Reproducer: `clients/serializable_function_loses_updates.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Concurrent calls of a read-modify-write function returned the same number.
- Cause: A nested query locked only within a transaction or a data change.
- Fix: The outermost statement records the tables that its programs may change, and a `SERIALIZABLE` query
  locks those exclusively.
- Test:
  `tests/differential/test_program_locks.py::test_serializable_reads_in_autocommit_mode_wait_as_in_mariadb`
- Cost: None.
