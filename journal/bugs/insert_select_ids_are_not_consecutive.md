# Another session's row got an id among those of an `INSERT … SELECT`

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/insert_select_ids_are_not_consecutive.py`
- Found by: interleavings against MariaDB
- Symptom: The ids that follow `LAST_INSERT_ID()` included a foreign row.
- Cause: The statement reserved its values in several steps, without a lock.
- Fix: From its first value it holds the table's statement lock, for which other reservations wait. `innodb_autoinc_lock_mode` now reads 1.
- Test: `tests/integration/test_row_locking.py::test_insert_select_gets_consecutive_ids`
- Cost: Inserts into a table wait for its bulk inserts, as on MariaDB.
