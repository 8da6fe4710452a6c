# An imported program lost the privileges of a definer at another host

- Status: fixed
- Kind: wrong answer
- Reproducer: `import_loses_privileges_of_definer_at_other_host.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: A trigger of `web@localhost` ran with its caller's privileges, although the login `web@'%'` was imported.
- Cause: tenantdb finds a definer only by its exact host.
- Fix: Views and programs get the most specific login that matches their definer at the source.
- Test: `tests/imports/test_definers.py::test_objects_get_the_most_specific_login_of_their_definer`
- Cost: `SHOW CREATE` names that login instead of the original definer.
