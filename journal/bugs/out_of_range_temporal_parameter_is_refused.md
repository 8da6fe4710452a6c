# A binary date or time parameter with a field out of range got error 1210

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of clients
- Symptom: A parameter with month 13 failed the execution. MariaDB substitutes the zero date with warning 1292.
- Cause: Parameters are decoded before the statement has diagnostics.
- Fix: The decoder marks the zero that it substitutes, and the executor warns.
- Test: `tests/integration/test_protocol_conformance.py::test_out_of_range_date_parameter_becomes_zero`
- Cost: None.
