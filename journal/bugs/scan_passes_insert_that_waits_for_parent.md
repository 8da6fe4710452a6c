# A locking scan passes an insert that waits for its parent row

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a comparison with MariaDB of what [an earlier fix](waiting_insert_deadlocks_gap_holder.md) had left out
- Symptom: A `REPLACE`, an upsert, an `INSERT IGNORE` or an insert of a function or trigger waits for the lock on its foreign key's parent. Another transaction locks the range of the new key, finds no row, and later inserts that key: it gets error 1213. In MariaDB its scan waits, and sees the row. No data is wrong.
- Cause: An insert checks and locks all its keys before it writes any, and scans wait only for written keys. InnoDB writes the primary key before it checks the parent.
- Fix: Partial. A plain `INSERT` marks its primary key when it checks it, and scans that lock gaps wait for the mark. This also covers a wait for another unique key. Such a key is either written or released with the statement's rollback; no lock ends earlier. The other statements can [leave a key unused](partial_rollback_keeps_locks.md) until their transaction ends, and scans would wait that long. A first attempt marked the key as written: an `UPDATE` of all rows under `READ COMMITTED` then deadlocked where MariaDB skips the new row. A move does not carry the mark, and a replay ignores it. So does a full scan of columns that a secondary index covers: MariaDB reads that index, which lacks the row, and an independent check found new deadlocks there. It found more where the insert waits for the scan's own transaction, so a scan passes such an insert too.
- Test: In `tests/integration/test_lock_release.py`: `test_scan_continues_after_the_failure_of_a_waiting_insert`, `test_read_committed_update_passes_a_waiting_insert`, `test_scan_passes_an_insert_that_waits_for_its_transaction`, `test_covering_scan_passes_an_insert_that_waits_for_its_parent`, and `test_locking_scan_waits_for_an_insert_that_waits_for_its_parent`, whose `REPLACE` is expected to fail
- Cost: A scan can deadlock with an insert that waits for the scan's transaction through a third one, or that starts to wait after the scan has reached it.
