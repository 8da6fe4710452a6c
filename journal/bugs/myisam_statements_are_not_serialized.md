# Concurrent `INSERT … SELECT MAX() + 1` on `MyISAM` gave deadlocks and duplicates

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/myisam_statements_are_not_serialized.py`
- Found by: interleavings against MariaDB
- Symptom: Of 1,800 statements, hundreds got error 1213, or under `READ COMMITTED` stored duplicates.
- Cause: Every engine had InnoDB's locking.
- Fix: A write to such a table that also reads one takes their statement locks in a fixed order, and reads with shared locks. Locks on whole spaces were rejected, because they would wait for every open transaction on the table.
- Test: `tests/integration/test_row_locking.py::test_myisam_writes_that_read_run_one_at_a_time`
- Cost: None.
- Stored data: Numbers computed this way under `READ COMMITTED` may repeat. `GROUP BY … HAVING COUNT(*) > 1` finds them.
