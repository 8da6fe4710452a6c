# Long savepoint names made other accounts fail over during a move

- Status: fixed
- Kind: promise
- Reproducer: `guards/long_savepoint_names_cause_false_failover.py`
- Found by: the independent check of guards and bad input
- Symptom: A move copied 12 names of 50 MB in one step.
- Cause: Names had no limit.
- Fix: A name of over 256 bytes gets error 1059.
- Test: `tests/integration/test_session_handover.py::test_savepoint_name_is_bounded`
- Cost: MariaDB accepts longer names.
