# A program's subquery after a NULL argument starts no snapshot

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of [the fix for skipped subqueries](skipped_subquery_in_function_starts_snapshot.md)
- Symptom: A transaction's only read so far is a subquery in a program's expression such as `POW(x, (SELECT …))`, and `x` is NULL. The snapshot starts with the next read, and in MariaDB with that subquery.
- Cause: Functions skip their remaining arguments after a NULL. MariaDB does so in some, such as `CONCAT`, `GREATEST` and decimal arithmetic, but not in others.
- Fix: Partial. The arithmetic and bit operators evaluate a second operand with a subquery where MariaDB does, for integers, decimals, doubles and text. Of 11 functions that were compared, `POW`, `ROUND`, `TRUNCATE`, `LEFT`, `SUBSTR` and `LOCATE` differ. Each function needs its own comparison, since evaluating an argument that MariaDB skips can raise an error.
- Test: `tests/differential/test_program_locks.py::test_subquery_after_null_starts_the_snapshot_as_in_mariadb`, whose `function` case is expected to fail
- Cost: As in MariaDB, such an operand's errors, such as 1242, now occur after a NULL too.
