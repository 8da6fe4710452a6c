# `BETWEEN` and `IN` round a `FLOAT(M,D)`

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/fixed_float_is_rounded_in_between.sql`
- Found by: The differential test, seed 6500065.
- Symptom: A `FLOAT(7,3)` of 0.1 is `BETWEEN 0 AND 0.1` and `IN (0.1, 5)`. In MariaDB it is neither, although it is `=
  0.1` and `<= 0.1` there too.
- Cause: Every comparison rounds to the column's scale. In MariaDB only the binary operators do.
- Fix: Not attempted: it would make `BETWEEN` contradict `<=`, and drop rows that applications get today.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[fixed_float_is_rounded_in_between]`
- Cost: None.
