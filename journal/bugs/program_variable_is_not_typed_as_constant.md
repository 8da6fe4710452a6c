# A program's variable is not typed as a constant

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/program_variable_is_not_typed_as_constant.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `CONCAT(ROUND(price, places))` gives `19.9900` instead of `19.99`. `STR_TO_DATE` and `UNIX_TIMESTAMP` add a fraction likewise.
- Cause: A variable has no value when its statement is bound, and the plan is cached for all values. MariaDB derives the type at each execution.
- Fix: A function whose scale depends on a constant reads a variable's present value through `inspect_current_value`. Such an expression, or its statement, is bound at each execution. This includes `NEW` and `OLD`. Lengths, as of `LEFT(s, n)`, still ignore variables, since they change no value.
- Test: `tests/differential/test_program_cases.py::test_case[constant_variables]`
- Cost: Those statements use no cached plan.
