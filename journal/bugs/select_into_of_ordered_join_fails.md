# `SELECT … INTO` of an ordered join fails where MariaDB warns

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of [the fix for such warnings](select_into_fails_where_mariadb_warns.md)
- Symptom: A strict `SELECT … INTO` of a join with `ORDER BY … LIMIT 1` gets error 1365 for a division by zero. MariaDB only warns.
- Cause: Probably `sorts_temporary_table()` asks tenantdb's plan, which reads an index in order. It is a regression of `f51ed5b6`.
- Fix: None has been attempted yet.
- Test: `tests/differential/test_open_program_bugs.py::test_select_into_of_a_join`, expected to fail. It passed with the trigger left out.
- Cost: None.
