# Reusing a unique value hid a row of the snapshot from its index

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/reused_unique_value_hides_snapshot_row.py`
- Found by: the independent check of transactions and DDL
- Symptom: `COUNT(*)` gave 2 beside 3 rows.
- Cause: The transaction's entry covered the snapshot's entry of another row.
- Fix: Each write or removal of a unique entry records that row as stale, so readers restore its entries.
- Test: `tests/integration/test_row_locking.py::test_reused_unique_value_keeps_the_snapshots_row`
- Cost: One more read for each unique entry, in transactions that have a snapshot.
