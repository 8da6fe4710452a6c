# A grouped quotient is always rounded

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/grouped_quotient_is_rounded.sql`
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: With `GROUP BY` on an index, `MAX(p / 3) * 3` is 0.9999, and 1.0000 in MariaDB. `SUM`, aliases in `HAVING`
  and conditions on a derived table's aggregate differ likewise.
- Cause: MariaDB rounds when its plan passes the value through a temporary table: without the index it also gives
  0.9999.
- Fix: Keeping the digits of `HAVING` aliases was tried, and differed from MariaDB with `ORDER BY` or `DISTINCT`
  instead.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[grouped_quotient_is_rounded]`
- Cost: None.
