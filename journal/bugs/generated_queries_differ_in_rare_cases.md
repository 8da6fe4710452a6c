# Two generated queries differ from MariaDB

- Status: no bug
- Kind: wrong answer
- Reproducer: the test
- Found by: The differential test, seeds 6600710, 6601120 and 6601224.
- Symptom: `FLOOR(a - b)` of unsigned `DECIMAL` columns is -2 for a difference of -1.5, and 0 in MariaDB. `JSON_VALID('- ')` is 0, and 1 in MariaDB.
- Cause: MariaDB apparently types the first result as unsigned, and accepts the malformed number.
- Fix: None. An independent check agreed that MariaDB contradicts the definitions of both functions. It shows the difference as -1.500, so its floor exceeds the operand. A minus sign is no JSON value, and its own `JSON_EXTRACT('[-]', '$[0]')` is NULL. A third case, `IS NULL` of a zero date within an outer join, is fixed.
- Test: `tests/integration/test_mariadb_defects.py`; `tests/integration/queries/zero_dates_in_outer_joins.sql`
- Cost: None.
