# An aggregate over an outer column and a recursive table ended the server

- Status: fixed
- Kind: crash
- Reproducer: `guards/outer_aggregate_of_recursive_table_aborts.py`
- Found by: the independent check "SQL answers"
- Symptom: One short `SELECT` failed an assertion on the owner and the standby.
- Cause: The aggregate moved to the outer query, where it read the working table before the recursion ran.
- Fix: Such an aggregate gives error 1111. The assertion is now an error too.
- Test: `tests/integration/test_statement_bounds.py::test_statement_fails_alone`
- Cost: none
