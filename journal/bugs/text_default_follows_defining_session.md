# A constant default of a `TEXT` or `BLOB` column followed the defining session

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: Under a `latin1` connection, `BLOB DEFAULT (CONCAT('é'))` in a `utf8mb4` table stored `0xE9`, and `0xC3A9` in
  MariaDB and f901cce.
- Cause: [The fix for constant defaults](constant_default_ignores_session_collation.md) evaluated all of them under the
  session's collation. MariaDB evaluates those of `TEXT` and `BLOB` for each row, under the table's.
- Fix: They stay expressions, and so does a non-ASCII string default of a `BLOB`. A `BLOB` default that is stored as
  non-ASCII bytes is shown in hexadecimal, so that a dump keeps them.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[table_expression_collations]`
- Cost: None.
