# A strict `UPDATE` with `FROM_BASE64` replaced invalid input with NULL

- Status: fixed
- Kind: loss
- Reproducer: `sql/invalid_base64_overwrites_value_with_null.sql`
- Found by: The independent check of clients and SQL.
- Symptom: The write succeeded where MariaDB gives error 1958. So did `SHA2` with an invalid length.
- Cause: The functions returned NULL without a warning, so strict mode had nothing to raise.
- Fix: They warn. So do the siblings: `JSON_REMOVE` of `$`, and a mode other than 'one' or 'all' in
  `JSON_SEARCH` and `JSON_CONTAINS_PATH`.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[encoded_text]`
- Cost: None.
- Stored data: The change log has the overwritten values.
