# A locking scan passes an insert that waits for its parent row

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a comparison with MariaDB of what [an earlier fix](waiting_insert_deadlocks_gap_holder.md) had left out
- Symptom: An insert waits for the lock on its foreign key's parent. Another transaction locks the range of the new key, finds no row, and later inserts that key: it gets error 1213. In MariaDB its scan waits, and sees the row. No data is wrong.
- Cause: An insert checks and locks all its keys before it writes any, and scans wait only for written keys. InnoDB writes the primary key before it checks the parent.
- Fix: None was built. If scans waited for checked keys, they would also wait for those that [an upsert leaves unused](partial_rollback_keeps_locks.md), until its transaction ends. That is far more common, so those keys must be released first.
- Test: `tests/integration/test_lock_release.py::test_locking_scan_waits_for_an_insert_that_waits_for_its_parent`, expected to fail
- Cost: None.
