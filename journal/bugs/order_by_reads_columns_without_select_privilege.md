# A login without SELECT read columns through ORDER BY

- Status: fixed
- Kind: security
- Reproducer: `guards/order_by_reads_columns_without_select_privilege.py`
- Found by: the independent check "guards and bad input"
- Symptom: `UPDATE t SET f = 0 ORDER BY (@v := secret)` copied a column to a variable.
- Cause: The test for column reads ignored `ORDER BY`, and `MATCH` in an assignment.
- Fix: Both need the `SELECT` privilege in `UPDATE` and `DELETE`.
- Test: `tests/integration/test_statement_bounds.py::test_write_reads_columns_only_with_select_privilege`
- Cost: none
