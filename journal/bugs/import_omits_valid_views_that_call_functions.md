# An import left out views that call stored functions

- Status: fixed
- Kind: loss
- Reproducer: `import/import_omits_valid_views_that_call_functions.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With the documented grants, it called them invalid and switched.
- Cause: MariaDB lists no columns of such a view to a login without `EXECUTE`.
- Fix: A view is invalid only if `SHOW CREATE VIEW` also warns with error 1356.
- Test: `tests/imports/test_definitions.py::test_documented_privileges_suffice`
- Cost: None.
