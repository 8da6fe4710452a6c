# A `SKIP LOCKED` scan admitted phantom rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/skip_locked_scan_locks_no_gaps.py`
- Found by: the independent check of transactions and DDL
- Symptom: Under `REPEATABLE READ`, a repeated locking scan returned a new row.
- Cause: `SKIP LOCKED` turned gap locks off.
- Fix: It locks each gap, except the one before a row that it skips.
- Test: `tests/integration/test_row_locking.py::test_skip_locked_scan_locks_gaps`
- Cost: Inserts into the scanned range wait, as on MariaDB.
