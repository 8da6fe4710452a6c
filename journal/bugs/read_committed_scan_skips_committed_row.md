# A `READ COMMITTED` scan missed a row that was committed while it waited

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/read_committed_scan_skips_committed_row.py`
- Found by: the independent check of transactions and DDL
- Symptom: An `UPDATE` or `DELETE` by table scan left a matching row unchanged.
- Cause: The scan filtered rows in the statement's snapshot before it locked them.
- Fix: It filters the newest committed data. A single-table `UPDATE` waits only for matching rows, and every other statement for each locked row, as in InnoDB.
- Test: `tests/integration/test_row_locking.py::test_read_committed_write_sees_the_awaited_commit`
- Cost: Such a scan checks for newer commits at each row, as other locking scans do.
