# `BETWEEN` and `IN` rounded a `FLOAT(M,D)`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: The differential test, seed 6500065.
- Symptom: A `FLOAT(7,3)` of 0.1 was `BETWEEN 0 AND 0.1` and `IN (0.1, 5)`, and matched 0.1 in `CASE`. In MariaDB it does not, although it is `= 0.1`.
- Cause: Every comparison rounded to the column's scale.
- Fix: Only the binary operators do.
- Test: `tests/integration/queries/fixed_float_comparisons.sql`
- Cost: Such conditions match other rows than before. A stored generated column with such an expression has a new value.
