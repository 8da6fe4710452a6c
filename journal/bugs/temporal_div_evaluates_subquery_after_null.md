# `DIV` with a temporal operand evaluated its subquery after NULL

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of [the fix for operators](subquery_after_null_starts_no_snapshot.md)
- Symptom: `created DIV (SELECT n FROM t)` with a NULL `DATETIME` and two rows gave error 1242, and NULL in MariaDB. `ENUM` and `SET` operands did too. No release has it.
- Cause: `DIV` evaluated the subquery for all operands that count as integers. MariaDB divides these types as decimals, and then skips the second operand.
- Fix: It does so only if both operands also have numeric types. Of 11 operators with 10 types on either side, only `/` with an `ENUM` or `SET` subquery still differs: MariaDB evaluates it after NULL.
- Test: `tests/differential/test_program_locks.py::test_integer_division_evaluates_a_subquery_after_null_as_in_mariadb`
- Cost: None.
