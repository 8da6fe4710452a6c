# Ten rare conversions differ from MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/rare_conversions_differ_from_mariadb.sql`
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom:
  1. `SELECT 1 / 3 UNION SELECT 1.00000001` gives 0.33330000; MariaDB gives 0.33333333.
  2. `(SELECT 1 UNION SELECT 1.0) UNION ALL SELECT 'a'` keeps both numbers, as text. A nested `INTERSECT` differs
     likewise.
  3. An outer query's `SUM` of a quotient is rounded before a subquery computes with it.
  4. Storing the number 20210230010203 in a `TIME` gives error 1292.
  5. `EXTRACT(HOUR FROM 20210228)` is 0; MariaDB reads 2,021 hours and gives 5.
  6. `CREATE TABLE … SELECT @v := tiny` gives a `TINYINT`, not an `INT`.
  7. `SHOW COLUMNS` has no default for a view's computed `NOT NULL` column.
  8. `NOT NULL DEFAULT (NULLIF(1, 1))` is accepted; MariaDB gives error 1067.
  9. `BINARY minutes / 60` has a double's digits, and four in MariaDB.
  10. A comparison with a scalar subquery's cast of 30 February is NULL.
- Cause: Operands are rounded before a set operation converts them (1), nested operations share the root's types (2),
  and an aggregate is bound before its query is known (3). The others are rules of MariaDB that the conversions lack.
- Fix: For case 1, converting the unrounded quotient was tried and undone: with case 2 it kept rows that MariaDB removes
  as duplicates. The others were not attempted.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[rare_conversions_differ_from_mariadb]`
- Cost: None.
