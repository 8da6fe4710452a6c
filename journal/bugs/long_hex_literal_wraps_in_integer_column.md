# A hexadecimal literal of over 8 bytes wrapped around in a numeric column

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/long_hex_literal_wraps_in_integer_column.sql`
- Found by: The independent check of clients and SQL.
- Symptom: 0x010000000000000005 was stored as 5 in strict mode.
- Cause: The assignment kept the last 8 bytes.
- Fix: It reports 1264 and clamps.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[hex_literals]`
- Cost: None.
