# A function's skipped subquery starts the transaction's snapshot

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the fixes of stored programs
- Symptom: A function whose subquery is not evaluated, as in `IF(0, (SELECT …), 'x')`, starts the transaction's snapshot. In MariaDB, the first read does.
- Cause: A program's expression runs as a `SELECT` without tables, and so got [that statement's rule](impossible_where_takes_snapshot.md) for blocks that have not run. MariaDB optimizes an expression's subquery only when it evaluates it.
- Fix: In `RETURN`, `SET` and conditions, the rule applies only to the blocks within a subquery that was evaluated.
- Test: `tests/differential/test_program_locks.py::test_skipped_subquery_starts_no_snapshot`, with 17 function bodies
- Cost: None.
