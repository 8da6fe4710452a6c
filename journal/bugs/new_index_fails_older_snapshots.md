# `CREATE INDEX` or `RENAME TABLE` made older snapshots fail with error 1412

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/new_index_fails_older_snapshots.py`
- Found by: the independent check of transactions and DDL
- Symptom: A table scan failed, although it did not use the new index.
- Cause: The check looked the table up by name, and required all its indexes in the snapshot.
- Fix: Each reader checks only the space that it reads, and finds the table by its row space (`open_snapshot`).
- Test: `tests/integration/test_metadata_locking.py::test_older_snapshot_reads_all_but_a_new_index`
- Cost: None.
