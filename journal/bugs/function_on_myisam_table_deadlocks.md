# Procedures that read a MyISAM row through a function deadlocked

- Status: fixed before any release had it
- Kind: client error
- Reproducer: Six clients call `START TRANSACTION; SET n = f(); UPDATE …; COMMIT`.
- Found by: The independent check of `9c62782a`.
- Symptom: Calls got error 1213, and none in MariaDB.
- Cause: That of [a procedure's subquery](procedure_on_myisam_table_deadlocks.md), in the branch for functions.
- Fix: Outside data changes, the subquery locks rows only in InnoDB tables.
- Test: `tests/differential/test_program_locks.py::test_procedure_keeps_no_lock_on_a_myisam_row`
- Cost: It [reads the snapshot](procedure_reads_stale_myisam_counter.md), as in release 0.4.0.
