# A transaction reads a MyISAM table at its snapshot

- Status: fixed
- Kind: wrong answer
- Reproducer: A transaction reads any table, locks an InnoDB row as a mutex, reads a MyISAM counter and increments it.
- Found by: The independent check of `9c62782a`.
- Symptom: Numbers repeat: release 0.4.0 issued 115 distinct ones in 600 calls. MariaDB reads the newest row. `FOR UPDATE` avoids it.
- Cause: A read either uses the snapshot, or locks until the transaction ends.
- Fix: A plain read of such a table uses a snapshot of its statement, `ReadOptions::uses_statement_snapshot`, and takes no lock. Only the queries after `WITH CONSISTENT SNAPSHOT`, outside programs, keep the transaction's, so that dumps stay consistent. A replay [restores it](move_aborts_query_whose_function_reads_myisam.md). A shared lock had [made most calls deadlock](procedure_on_myisam_table_deadlocks.md).
- Test: `tests/differential/test_program_locks.py::test_transaction_reads_the_newest_myisam_row`, and `by_mutex` in `test_call_history[MyISAM]`
- Cost: Reads of such tables are not repeatable, as in MariaDB.
