# `SET @v = (SELECT …)` read the snapshot, so writing `@v` lost an update

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/set_with_subquery_reads_old_snapshot.py`
- Found by: the independent check of transactions and DDL
- Symptom: `SET` and `DO` returned a value that another session had since changed.
- Cause: Only DML bound its subqueries with locks.
- Fix: Standalone expressions read with shared locks at every isolation level.
- Test: `tests/integration/test_row_locking.py::test_assignment_reads_the_newest_version`
- Cost: These subqueries wait for writers, as on MariaDB.
