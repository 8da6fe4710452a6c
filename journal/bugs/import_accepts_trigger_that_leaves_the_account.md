# An import accepted programs that use other databases

- Status: fixed
- Kind: promise
- Reproducer: `import/import_accepts_trigger_that_leaves_the_account.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After the switch, every insert failed with error 1146.
- Cause: Nothing looked at the databases in a program's body.
- Fix: A table, routine or anchored type outside the account is a blocker.
- Test: `tests/imports/test_definitions.py::test_check_of_a_whole_server`
- Cost: Dynamic SQL remains unchecked.
