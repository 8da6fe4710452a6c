# An import gave the main login's privileges to a missing definer

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: A view or procedure whose definer had been dropped failed at the source. After the import, a restricted login read another database of the account through it.
- Cause: The main login replaced every definer that is not imported, also one that matches no login.
- Fix: Such a definer is kept, so the [rules for a missing definer](../../docs/sql.md#definers) apply.
- Test: `tests/imports/test_definitions.py::test_missing_definer_lends_no_privileges`
- Cost: Accounts that are already imported keep the replaced definer.
