# `IF(c, 0x01, 0x02)` was 0 as a number

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/conditional_hex_literal_is_read_as_zero.sql`
- Found by: The independent check of clients and SQL.
- Symptom: Sums and bit masks over `IF`, `CASE`, `COALESCE` or `LEAST` of hexadecimal or bit literals were
  wrong.
- Cause: The common type of the results was a plain binary string.
- Fix: It stays a hexadecimal literal if every result is one. `LEAST` and `GREATEST` still order literals of
  different lengths as bytes, which MariaDB does only where it needs a string.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[hex_literals]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
