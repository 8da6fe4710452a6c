# An import gave the main login's privileges to a missing definer named `root`

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of `3696e64f`
- Symptom: A view or routine had the definer `root@'%'`, and failed at a source with only `root@localhost`. After the import, a restricted login read another database of the account through it.
- Cause: The import kept the definer's text, and tenantdb takes `root` and the account's name at any host for the creator.
- Fix: A missing definer with such a name gets the suffix ` (missing)`. Every missing definer is a warning.
- Test: `tests/imports/test_definitions.py::test_missing_definer_lends_no_privileges`
- Cost: Accounts that are already imported keep the main login as that definer.
