# A variable named `role` or `statement` could not be assigned

- Status: fixed
- Kind: promise
- Reproducer: `sql/variable_named_role_cannot_be_set.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Creating the routine gave error 1235 or 1064.
- Cause: The parser of `SET` took the name for a keyword.
- Fix: It is a keyword only if no assignment operator follows.
- Test: `tests/differential/test_program_cases.py::test_case[value_types]`
- Cost: None.
