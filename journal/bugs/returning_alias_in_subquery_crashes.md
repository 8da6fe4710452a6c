# A subquery in RETURNING that read an alias ended the server

- Status: fixed
- Kind: crash
- Reproducer: `guards/returning_alias_in_subquery_crashes.py`
- Found by: the independent check "SQL answers"
- Symptom: `RETURNING UUID() AS u, (SELECT MD5(u))` ended the owner and then the standby.
- Cause: The binder computed the aliased item in a query block, which `RETURNING` does not have.
- Fix: A scope without a block has no visible aliases, so the name gives error 1054.
- Test: `tests/integration/test_statement_bounds.py::test_statement_fails_alone`
- Cost: none
