# A stored cast conflicted with the collation of a column

- Status: fixed
- Kind: promise
- Reproducer: none; see the test
- Found by: the independent check of the SQL fixes
- Symptom: After an upgrade every write gave error 1267. No release had this regression.
- Cause: Only the default collation and the table's were tried.
- Fix: Those of the columns that the expression reads are tried.
- Test: `tests/integration/test_stored_meaning.py::test_stored_cast_takes_collation_of_compared_column`
- Cost: none
