# A cascade stored a value that the child's type cannot hold

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/cascade_stores_unconverted_value.py`
- Found by: interleavings against MariaDB
- Symptom: `ON UPDATE CASCADE` put 12345.50 into `DECIMAL(4,2)`.
- Cause: The cascade checked only a string's length.
- Fix: It converts the value, and fails with error 1451 unless the result equals the parent's.
- Test: `tests/integration/test_foreign_key_types.py::test_checks_and_cascades_convert_values`
- Cost: None.
- Stored data: Children whose column is narrower than the parent's may hold such values. Widen the column to the parent's type.
