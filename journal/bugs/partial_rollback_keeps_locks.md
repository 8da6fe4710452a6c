# Some partial rollbacks keep locks that MariaDB releases

- Status: open
- Kind: hang
- Reproducer: the tests
- Found by: [random interleavings](../interleavings.md) (`IGNORE`), and reading the code
- Symptom: Other sessions wait, or get error 1205, until the transaction ends. A rollback to an opening savepoint keeps all row locks if 32 savepoints precede it. Keys stay locked if an upsert leaves them unused, or an `UPDATE IGNORE` of a table that references itself or of a row that a foreign key rejects, and by reading also if their insert is undone during a move's cutover, or if `INSERT IGNORE` has already skipped 1,024 rows.
- Cause: Each reply to a gateway carries the names of the [opening savepoints](opening_savepoint_keeps_row_locks.md) and the indexes of the skipped rows, so both are bounded. A move's export cannot withdraw a single lock.
- Fix: Partial. Four cases are fixed. `INSERT IGNORE` releases a skipped row's keys and records its index, so that [a replay does not lock them](undone_insert_keeps_key_locks.md). So does `UPDATE IGNORE` after a duplicate, which skips the row whatever its other keys are. A move carries which keys were locked for an insert. A session with temporary tables has opening savepoints until it uses one. The bounds were kept: without them a reply could carry 2.5 MB of names, and exporting all locks again after each failed insert could keep a move from finishing. An upsert's release was not built, since it cannot be shown to be safe: the key's absence has selected the row to update. If another session inserts that key and commits first, neither a replay nor a serial execution in commit order updates the same row. Such a release [has lost an update](ignored_upsert_loses_update_after_key_release.md) before.
- Test: In `tests/integration/test_lock_release.py`: `test_row_that_ignore_skips_releases_its_primary_key`, `test_row_that_update_ignore_skips_releases_its_new_key`, `test_insert_undone_after_a_move_releases_its_keys`, `test_opening_savepoint_releases_row_locks_despite_a_temporary_table`, and `test_33rd_opening_savepoint_releases_row_locks` and `test_upsert_releases_its_unused_primary_key`, which are expected to fail. `tests/integration/test_replay_locks.py::test_replay_does_not_lock_the_keys_of_skipped_rows` and `test_replay_does_not_lock_the_new_keys_of_skipped_updates`
- Cost: If another session has committed a skipped row's key, a failover gives error 1213.
