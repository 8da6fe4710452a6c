# A program's variable is not typed as a constant

- Status: open
- Kind: wrong answer
- Reproducer: `sql/program_variable_is_not_typed_as_constant.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `CONCAT(ROUND(price, places))` gives `19.9900` instead of `19.99`. `STR_TO_DATE` and `UNIX_TIMESTAMP` add a fraction likewise.
- Cause: A variable has no value when its statement is bound, and the plan is cached for all values. MariaDB derives the type at each execution.
- Fix: Not attempted. Such expressions must be bound for each value.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[program_variable_is_not_typed_as_constant]`, expected to fail
- Cost: None.
