# A `READ COMMITTED` update computed its value from before its lock wait

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/read_committed_update_recomputes_from_old_snapshot.py`
- Found by: interleavings against MariaDB
- Symptom: `UPDATE orders SET total = (SELECT SUM(price) …)` waited for the order and then stored 5 instead of 105.
- Cause: That of `locking_select_takes_snapshot_before_lock_wait`.
- Fix: The same.
- Test: `tests/integration/test_row_locking.py::test_read_committed_write_sees_the_awaited_commit`
- Cost: None.
- Stored data: Totals that concurrent statements recomputed this way may be stale. Running the statement again corrects them.
