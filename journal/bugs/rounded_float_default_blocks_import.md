# A `FLOAT(M,D)` default that rounds beyond its range blocks an import

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: A table has a column `FLOAT(10,2) DEFAULT 99999999.99`. The import stops with error 1067, and the source is unchanged.
- Cause: The nearest `FLOAT` is 100000000, which the source shows as the default, and which is outside the range of `FLOAT(10,2)`.
- Fix: Not attempted. The import could limit the literal to the type's range, which rounds to the same value.
- Test: `tests/imports/test_open_import_bugs.py::test_float_default_that_rounds_beyond_its_precision`, expected to fail
- Cost: None.
