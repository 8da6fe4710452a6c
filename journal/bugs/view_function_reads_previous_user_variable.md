# A `DETERMINISTIC` function reads a user variable before a derived table assigns it

- Status: open
- Kind: wrong answer
- Reproducer: `sql/view_function_reads_previous_user_variable.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `SELECT v.* FROM (SELECT @p := 2) p, v` returns the rows of the previous `@p`, if the view compares an indexed column with such a function.
- Cause: The planner evaluates the function for the index range before the derived table is materialized. MariaDB's order is undefined, but customary.
- Fix: Not attempted. Derived tables that assign variables must be materialized before planning.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[view_function_reads_previous_user_variable]`, expected to fail
- Cost: None.
