# A function's skipped subquery starts the transaction's snapshot

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the fixes of stored programs
- Symptom: A function whose subquery is not evaluated, as in `IF(0, (SELECT …), 'x')`, starts the transaction's snapshot. In MariaDB, the first read does.
- Cause: Not traced.
- Fix: None has been attempted yet.
- Test: `tests/differential/test_open_program_bugs.py::test_skipped_subquery_starts_no_snapshot`, expected to fail. It passed with the trigger left out.
- Cost: None.
