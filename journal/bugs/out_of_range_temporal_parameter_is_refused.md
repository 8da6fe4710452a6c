# A binary date or time parameter with a field out of range gets error 1210

- Status: open
- Kind: wrong answer
- Reproducer: MariaDB's client test `datetime_ranges`
- Found by: the independent check of clients
- Symptom: A parameter with month 13 fails the execution. MariaDB substitutes the zero date with warning 1292, and stores it even under `STRICT_ALL_TABLES`.
- Cause: `decode_datetime` and `decode_time` refuse it.
- Fix: None was attempted. Parameters are decoded before the statement has diagnostics, so substituting zero there would discard the value without a warning. The refusal stores nothing wrong.
- Test: `tests/integration/test_protocol_conformance.py::test_out_of_range_date_parameter_becomes_zero`, expected to fail
- Cost: None.
