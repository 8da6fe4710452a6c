# Procedures that read and then update a MyISAM row deadlocked

- Status: fixed before any release had it
- Kind: client error
- Reproducer: Six clients call `START TRANSACTION; SET n = (SELECT …); UPDATE …; COMMIT`.
- Found by: the independent check of `5b4d5456`
- Symptom: 465 of 600 calls got error 1213, and none in MariaDB.
- Cause: A procedure's subquery took a shared row lock until the transaction ended, whatever the engine. MariaDB releases the table lock after the expression.
- Fix: It locks rows only in InnoDB tables.
- Test: `tests/differential/test_program_locks.py::test_procedure_keeps_no_lock_on_a_myisam_row`
- Cost: None
