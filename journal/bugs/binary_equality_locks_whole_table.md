# `column = BINARY 'text'` scanned and locked the whole table

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: The independent check of `6ef244d5`.
- Symptom: An `UPDATE` with that condition on an indexed column made writes to other rows wait.
- Cause: The implied equality required a trait that no string column has, so it was never added.
- Fix: It is added for every `CHAR` and `VARCHAR` column.
- Test: `tests/integration/test_lock_scope.py::test_binary_equality_locks_only_its_index_range`
- Cost: One more comparison for each matching row.
