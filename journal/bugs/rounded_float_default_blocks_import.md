# A `FLOAT(M,D)` default that rounds beyond its range blocks an import

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: A table has a column `FLOAT(10,2) DEFAULT 99999999.99`. The import stops with error 1067, and the source is unchanged.
- Cause: The nearest `FLOAT` is 100000000, which the source shows as the default, and which is outside the range of `FLOAT(10,2)`.
- Fix: The import limits the literal to the type's range, which rounds to the same value. A row with that value gave a warning in the binlog's tail, and so another copy of its table; that warning is now expected.
- Test: `tests/imports/test_definitions.py::test_float_values_that_round_beyond_their_precision`
- Cost: None.
