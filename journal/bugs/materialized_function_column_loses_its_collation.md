# A function's result in a materialized view lost its collation

- Status: fixed before any release had it
- Kind: wrong answer
- Reproducer: A join on the column of `SELECT DISTINCT f(name)`, where `f` returns `utf8mb4_bin`
- Found by: The independent check of `6caf671d`.
- Symptom: The join ignored case, and a comparison with a literal could get error 1267.
- Cause: The column inherited the function's coercibility, which is a literal's.
- Fix: It has a column's, unless MariaDB merges the view or derived table.
- Test: `tests/differential/test_program_cases.py::test_case[materialized_function_results]`
- Cost: None.
