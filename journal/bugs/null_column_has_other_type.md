# A column of NULL literals had another type in views and nested unions

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: `DESCRIBE` of a view showed the type `null`. `1 / 3 UNION (SELECT NULL UNION SELECT NULL)` was a decimal,
  and is a string with one more digit in MariaDB. A `DOUBLE(6,2)` beside NULL became a `DOUBLE(24,2)`.
- Cause: MariaDB stores such a column as a `BINARY(0)` that gives no collation to other operands.
- Fix: So do views and set operations here. A derived table without a set operation still reports the type NULL.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[null_columns]`
- Cost: None.
