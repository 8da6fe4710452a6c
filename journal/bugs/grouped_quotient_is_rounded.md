# Quotients under `ROLLUP` differ with a join or `DISTINCT`

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/grouped_quotient_is_rounded.sql`
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: Over a join `WITH ROLLUP`, the `SUM` of three thirds is 1.0000, and can be 0.9999 in MariaDB. `SELECT
  DISTINCT key / 3`, and a query without tables, have a total row that MariaDB omits.
  `HAVING` reads a quotient's alias rounded.
- Cause: MariaDB rounds each value that its plan passes through a temporary table. With a plain `GROUP BY`, one of its
  plans gives our answer, so the independent client check ruled those differences no bug.
- Fix: `ROLLUP` over one table [now agrees](quotient_is_rounded_too_early.md). Keeping the digits with `DISTINCT` too,
  and in every `HAVING` alias, was tried and changed answers that had agreed.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[grouped_quotient_is_rounded]`
- Cost: None.
