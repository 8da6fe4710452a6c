# Quotients under `ROLLUP` differ with a join or `DISTINCT`

- Status: no bug
- Kind: wrong answer
- Reproducer: the test
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: Over a join `WITH ROLLUP`, the `SUM` of three thirds is 1.0000, and can be 0.9999 in MariaDB. `SELECT DISTINCT key / 3`, and a query without tables, have a total row that MariaDB omits.
- Cause: MariaDB rounds each value that its plan passes through a temporary table.
- Fix: `HAVING` now reads all digits of a grouped quotient's alias. The rest stays, and an independent check has reproduced both reasons. MariaDB gives our sum too under `FORCE INDEX`, so it has no single answer. Its total row of `SELECT DISTINCT key / 3, COUNT(*)` repeats the last group's key instead of NULL, which reports the total as that group's count. That, and a missing total, contradict the definition of `ROLLUP`.
- Test: `tests/integration/test_mariadb_defects.py`; `tests/integration/queries/plan_dependent_values.sql` and `quotient_aliases_in_having.sql`
- Cost: None.
