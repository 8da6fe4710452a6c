# An import cut `FLOAT` defaults to six digits

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: Rows that were inserted after the switch got another default value.
- Cause: `SHOW CREATE TABLE` writes only six digits.
- Fix: The exact value is queried.
- Test: `tests/imports/test_definitions.py::test_float_defaults_keep_all_digits`
- Cost: One query for each such default.
