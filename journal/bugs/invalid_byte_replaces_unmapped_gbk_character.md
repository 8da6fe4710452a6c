# An invalid byte also replaced later `gbk` characters

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/invalid_byte_replaces_unmapped_gbk_character.sql`
- Found by: The independent check of clients and SQL.
- Symptom: A well-formed character without a Unicode mapping became '?' in a non-strict write.
- Cause: Invalid text was repaired through Unicode.
- Fix: Within one character set, well-formed characters are copied.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[encoded_text]`
- Cost: None.
