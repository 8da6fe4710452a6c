# `CHECKSUM TABLE` ignored the transaction and table locks

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/checksum_table_ignores_transaction.py`
- Found by: interleavings against MariaDB
- Symptom: It saw neither the snapshot nor the transaction's writes, and did not wait for `LOCK TABLES … WRITE`.
- Cause: It read through the catalog transaction.
- Fix: It locks and reads the table as a `SELECT` does.
- Test: `tests/integration/test_metadata_locking.py::test_checksum_table_reads_like_a_select`
- Cost: None.
