# `SELECT … INTO` of an ordered join fails where MariaDB warns

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of [the fix for such warnings](select_into_fails_where_mariadb_warns.md)
- Symptom: A strict `SELECT … INTO` of a join with `ORDER BY … LIMIT 1` gets error 1365 for a division by zero. MariaDB only warns.
- Cause: MariaDB sorts in a temporary table whenever it uses a join buffer, which loses the first table's order. tenantdb's plan kept that order, and `sorts_temporary_table()` asked only whether it sorts. It is a regression of `f51ed5b6`.
- Fix: `uses_join_buffer()` predicts the buffer: an inner table has no index for the join, or has up to 6 rows and no covering index. Of 336 ordered joins on tables of 2, 10 and 1,000 rows, 43 differ from MariaDB instead of 96. Only 4 of them fail where MariaDB warns, [because it chooses another join order](select_into_depends_on_mariadbs_plan.md).
- Test: `tests/differential/test_program_cases.py::test_select_into_of_an_ordered_join`
- Cost: One of those joins now warns where MariaDB fails.
