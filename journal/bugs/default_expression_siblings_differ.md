# Default expressions stored other values than in MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: `INSERT INTO t SET b = 5, a = DEFAULT, c = a + 1`, where `a` has `DEFAULT (b * 2)`
- Found by: The independent check of `9c62782a`.
- Symptom: `c` was NULL. With a `BEFORE` trigger, a default read an `ENUM`'s explicit NULL as the first member, and a default's own invalid NULL was accepted. Release 0.4.0 differs from MariaDB in these cases too.
- Cause: The keyword `DEFAULT` was evaluated after all other values, and every invalid NULL was deferred alike.
- Fix: The keyword is evaluated at its position. The `ENUM` reads as the empty string. The NULL of an omitted column's default, or of `UPDATE … = DEFAULT`, is rejected before the trigger.
- Test: `tests/differential/test_program_cases.py::test_case[default_expressions]`
- Cost: As in MariaDB, `DEFAULT` no longer reads a value that follows it in the list.
