# A binary `ENUM` ignored trailing spaces

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/binary_enum_ignores_trailing_space.sql`
- Found by: The independent check of clients and SQL.
- Symptom: 'x ' was stored as the member 'x'.
- Cause: The assignment trimmed padding in every character set.
- Fix: It does not for binary columns.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[encoded_text]`
- Cost: None.
