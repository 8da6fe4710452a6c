# A skipped login could truncate a sealed table

- Status: fixed
- Kind: loss
- Reproducer: `import/skipped_login_truncates_sealed_table.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: `import --cancel` then returned to an empty table.
- Cause: The seal consists of row triggers, which DDL does not fire.
- Fix: A skipped login that can run DDL in the account's databases is a blocker. The documented grants allow no way to stop its DDL, so the reproducer, which requires a switch, now ends at that refusal.
- Test: `tests/imports/test_definitions.py::test_shared_login_blocks_until_it_is_skipped`
- Cost: The operator must first revoke those privileges, or lock the login.
