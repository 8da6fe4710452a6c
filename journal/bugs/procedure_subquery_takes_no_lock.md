# A subquery in a procedure's `SET` or `IF` took no lock

- Status: fixed
- Kind: loss
- Reproducer: `clients/procedure_subquery_takes_no_lock.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Concurrent calls overwrote each other's committed updates.
- Cause: A program's expressions ran as a plain `SELECT`.
- Fix: They are bound with `ReadLock::kExpressionInput`, like those of `SET @v`. [The
  design](../stored-programs.md#locks-of-programs) has the rules.
- Test: `tests/differential/test_program_locks.py::test_reads_lock_as_in_mariadb`,
  `tests/integration/test_program_recovery.py::test_locks_of_a_calls_expressions_and_routines_survive`
- Cost: Such reads wait for writers, and can get error 1213, as in MariaDB.
