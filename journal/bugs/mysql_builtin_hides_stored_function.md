# MySQL's built-in functions hide stored functions

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/mysql_builtin_hides_stored_function.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A stored `UUID_TO_BIN`, `BIN_TO_UUID`, `ANY_VALUE` or `REGEXP_LIKE` is not called unless it is qualified. MariaDB has no such built-ins.
- Cause: `is_stored_call` decides by the name alone.
- Fix: The binder looks these four names up in the catalog, and a cached plan is valid only while the answer stays the same. A view quotes the name of a stored function, as MariaDB does, so existing views and generated columns keep the built-in.
- Test: `tests/differential/test_program_cases.py::test_case[hidden_builtins]`, `tests/integration/test_stored_programs.py::test_stored_function_hides_a_builtin_except_in_existing_definitions`
- Cost: A statement that calls one of the four built-ins reads the catalog once for each call site, and such an expression of a program is a step.
