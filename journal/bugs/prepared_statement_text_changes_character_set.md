# A prepared statement's literals changed with SET NAMES

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/prepared_statement_text_changes_character_set.py`
- Found by: the independent check "clients and connectors"
- Symptom: A non-ASCII literal was stored doubly encoded.
- Cause: The text was parsed again in the current character set.
- Fix: A statement keeps the client character set and connection collation of its preparation. Parameters
  follow the current ones.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[prepared_settings]`
- Cost: two added fields in forwarded and carried statements.
- Stored data: Doubly encoded text must be converted back by hand.
