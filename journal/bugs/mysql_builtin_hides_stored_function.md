# MySQL's built-in functions hide stored functions

- Status: open
- Kind: wrong answer
- Reproducer: `sql/mysql_builtin_hides_stored_function.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A stored `UUID_TO_BIN`, `BIN_TO_UUID`, `ANY_VALUE` or `REGEXP_LIKE` is not called unless it is qualified. MariaDB has no such built-ins.
- Cause: `is_stored_call` decides by the name alone.
- Fix: Not attempted. The decision needs the catalog, cached plans must depend on it, and existing views and generated columns must keep the built-in.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[mysql_builtin_hides_stored_function]`, expected to fail
- Cost: None.
