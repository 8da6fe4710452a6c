# A procedure in another database emptied a sealed table

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs, and an independent check
- Symptom: A login without DDL privileges on the account calls a procedure in its own database, which runs `TRUNCATE` on a sealed table. `import --cancel` then returns the application to an empty table.
- Cause: The procedure runs with the privileges of its definer, even a locked one. The check looked only at grants on the account's databases.
- Fix: A blocker for each procedure or enabled event outside the account whose definer has DDL privileges on it, and whose body has DDL, `CALL` or `EXECUTE` and names one of its databases. If the definer is no administrator, `CALL` or `EXECUTE` suffices. A procedure also needs an unlocked caller that is no administrator. Not covered: an administrator's procedure that gets the database's name from elsewhere, and a program that is created after the check.
- Test: `tests/imports/test_neighbours.py::test_program_in_another_database_cannot_change_the_sealed_source`
- Cost: The check reads `mysql.proc` once. It searches text, so a procedure that only reads the account and runs DDL elsewhere is a blocker too.
