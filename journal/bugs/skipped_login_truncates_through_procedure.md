# A skipped login emptied a sealed table through a procedure

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After the `REVOKE` that the blocker advised, a login of `--skip-logins` could still call a procedure that runs `TRUNCATE`, drop a routine or create an index. `import --cancel` then returned the application to an empty table.
- Cause: The blocker covered only `CREATE`, `DROP`, `ALTER` and `TRIGGER`. A routine runs with its definer's privileges, although the definer is locked.
- Fix: It also covers `INDEX`, `EVENT`, `CREATE VIEW`, `CREATE ROUTINE`, `ALTER ROUTINE` and `EXECUTE`, and grants on single routines. Two existing tests now revoke the longer list. A routine in another database has [its own record](skipped_login_truncates_through_other_database.md).
- Test: `tests/imports/test_neighbours.py::test_skipped_login_cannot_change_the_sealed_source`
- Cost: A skipped login with `EXECUTE` must be locked or lose it, also if no routine runs DDL.
