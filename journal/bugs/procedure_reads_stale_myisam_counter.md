# A transaction reads a MyISAM table at its snapshot

- Status: fixed
- Kind: wrong answer
- Reproducer: A transaction reads any table, locks an InnoDB row as a mutex, reads a MyISAM counter and increments it.
- Found by: The independent check of `9c62782a`.
- Symptom: Numbers repeat: release 0.4.0 issued 115 distinct ones in 600 calls. MariaDB reads the newest row. `FOR UPDATE` avoids it.
- Cause: A read either uses the snapshot, or locks until the transaction ends.
- Fix: A plain read of such a table uses a snapshot of its statement, `ReadOptions::uses_statement_snapshot`, and takes no lock. Only the queries after `WITH CONSISTENT SNAPSHOT`, outside programs, keep the transaction's, so that dumps stay consistent. A replay takes a new one, and counts only if its replies and assignments are equal. A shared lock had [made most calls deadlock](procedure_on_myisam_table_deadlocks.md).
- Test: `tests/differential/test_program_locks.py::test_transaction_reads_the_newest_myisam_row`, `test_replay_compares_a_read_of_the_newest_myisam_row`, and `by_mutex` in `test_call_history[MyISAM]`
- Cost: A failover gives a transaction error 1213 if a result that it has read from such a table has changed since. Reads of them are not repeatable, as in MariaDB.
