# Quotients under `ROLLUP` differ with a join or `DISTINCT`

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: Over a join `WITH ROLLUP`, the `SUM` of three thirds is 1.0000, and can be 0.9999 in MariaDB. `SELECT DISTINCT key / 3`, and a query without tables, have a total row that MariaDB omits.
- Cause: MariaDB rounds each value that its plan passes through a temporary table.
- Fix: `HAVING` now reads all digits of a grouped quotient's alias. No more is proposed, pending an independent check. MariaDB gives our sum too under `FORCE INDEX`, so it has no single answer. Its total row of `SELECT DISTINCT key / 3, COUNT(*)` repeats the last group's key instead of NULL, which reports the total as that group's count. That, and a missing total, contradict the definition of `ROLLUP`.
- Test: `tests/known_bugs/grouped_quotient_is_rounded.sql`, expected to fail; `tests/integration/queries/quotient_aliases_in_having.sql`
- Cost: None.
