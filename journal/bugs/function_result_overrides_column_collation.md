# A stored function's collation overrode a column's

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/function_result_overrides_column_collation.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `WHERE email = f(...)` gave error 1267, or missed rows.
- Cause: The result had a column's coercibility.
- Fix: It has a literal's, as in MariaDB.
- Test: `tests/differential/test_program_cases.py::test_case[value_types]`
- Cost: None.
