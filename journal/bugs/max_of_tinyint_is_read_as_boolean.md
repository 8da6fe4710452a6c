# Connector/J read `MAX` of a `TINYINT(1)` as a Boolean

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent client check.
- Symptom: `getObject()` of `MAX`, `MIN`, `LEAD` or a scalar subquery gave `true` for 5.
- Cause: These results kept the column's display width.
- Fix: They and `:=` have the type's full width. With `GROUP BY`, the width stays 1, as from MariaDB's temporary table.
- Test: `tests/integration/test_column_metadata.py::test_results_of_tinyint_are_not_boolean`
- Cost: None.
