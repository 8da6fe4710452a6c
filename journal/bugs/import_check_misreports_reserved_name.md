# An import's check misreported a reserved account name

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: It reported "Access denied" for every table.
- Cause: The trial logged in with that name.
- Fix: The name itself is the blocker.
- Test: `tests/imports/test_definitions.py::test_reserved_account_name_is_a_blocker`
- Cost: None.
