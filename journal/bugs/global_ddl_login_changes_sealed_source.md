# A login with only global DDL privileges passed an import's check

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: reading
- Symptom: An import proceeds beside an unlocked login with `DROP` or `EXECUTE` on `*.*`, whether or not `--skip-logins` names it. The seal cannot stop its `TRUNCATE`, after which `import --cancel` returns the application to an empty table.
- Cause: The check read global privileges only to recognize administrators, by `SELECT`, `INSERT`, `UPDATE` and `DELETE`.
- Fix: Global DDL privileges, also those of a role or of `PUBLIC`, count for every database. Such a login is a blocker unless it is locked, imported or an administrator. A role with an administrator's privileges is exempt too; an independent check found that the first version refused every import beside one.
- Test: `tests/imports/test_neighbours.py::test_login_with_only_global_ddl_blocks_the_import`, `test_administrator_by_role_does_not_block_the_import`
- Cost: Such a login blocks every import from its server until it is locked or loses those privileges.
