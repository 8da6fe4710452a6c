# One statement used two versions of a function

- Status: fixed
- Kind: wrong answer
- Reproducer: `clients/statement_mixes_two_versions_of_function.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: An `UPDATE` stored results of the old and of the new definition.
- Cause: Routines had no metadata lock.
- Fix: A statement that uses a table locks each routine that it can reach, and routine DDL waits for those
  locks. A statement without any table takes none, because that would start a transaction.
- Test:
  `tests/differential/test_program_locks.py::test_reachable_routines_cannot_change_until_the_transaction_ends`
- Cost: One metadata lock for each reachable routine. Routine DDL waits for open transactions, as in MariaDB.
