# Programs that read and then update a MyISAM row deadlock within a transaction

- Status: open
- Kind: client error
- Reproducer: Six clients call `START TRANSACTION; SET n = (SELECT …); UPDATE …; COMMIT`, also with the subquery in a function.
- Found by: the independent check of `5b4d5456`
- Symptom: 465 of 600 calls got error 1213, and none in MariaDB or 0.4.0.
- Cause: The subquery takes a shared row lock until the transaction ends, whatever the engine. MariaDB releases the table lock after the expression.
- Tried: `9c62782a` took no lock, as in 0.4.0. The subquery then read the transaction's snapshot, and a second check got 109 distinct numbers from 600 calls of a counter, without an error.
  That is worse, so it was undone; `test_procedure_reads_the_latest_myisam_row` guards against it. An exclusive lock would serialize every transaction that reads one row of settings.
  The fix needs a read of the latest commit that keeps no lock, and that a replay can repeat.
- Test: `tests/differential/test_program_locks.py::test_program_keeps_no_lock_on_a_myisam_row`
