# An import ignored grants to `PUBLIC`

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/import_ignores_grants_to_public.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A login with only such access was not imported, and kept reading stale rows at the source.
- Cause: Only grants of named logins and their roles were read.
- Fix: Grants of `PUBLIC`, its roles and anonymous users on the account's databases are blockers.
- Test: `tests/imports/test_definitions.py::test_check_of_a_whole_server`
- Cost: That includes MariaDB's default grants on `test` and `test_…`, for databases with those names.
