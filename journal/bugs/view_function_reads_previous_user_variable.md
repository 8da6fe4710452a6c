# A `DETERMINISTIC` function reads a user variable before a derived table assigns it

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/view_function_reads_previous_user_variable.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `SELECT v.* FROM (SELECT @p := 2) p, v` returns the rows of the previous `@p`, if the view compares an indexed column with such a function.
- Cause: The planner evaluates the function for the index range before the derived table is materialized. MariaDB's order is undefined, but customary.
- Fix: In a statement with `:=`, a function that can reach a user variable is evaluated at each call, as the variable itself is.
- Test: `tests/differential/test_program_cases.py::test_case[functions]`
- Cost: Such a statement cannot use the function's result for an index lookup.
