# A `READ COMMITTED` write with a join or subquery overwrote an acknowledged update

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/read_committed_write_uses_stale_join_rows.py`
- Found by: the independent check of transactions and DDL
- Symptom: A self-join or `id IN (SELECT …)` chose rows and values from before a lock wait.
- Cause: Every table that a write only read came from the snapshot.
- Fix: As in InnoDB, only `INSERT … SELECT` and a single-table `UPDATE`'s subqueries on other tables read the snapshot. All other inputs take shared locks (`resolve_input_locks`).
- Test: `tests/integration/test_row_locking.py::test_read_committed_write_sees_the_awaited_commit`
- Cost: These statements now wait for writers of the rows that they read, as on MariaDB.
- Stored data: Such statements may have overwritten or deleted concurrent updates. The change log holds the before images.
