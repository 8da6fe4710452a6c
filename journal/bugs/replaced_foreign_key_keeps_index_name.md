# A foreign key that was added under another name kept the old index name

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of clients and SQL.
- Symptom: Hints and `DROP INDEX` with the new name gave errors 1176 and 1091.
- Cause: The earlier key's index was reused.
- Fix: The new key's index replaces it, and takes over its entries.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[replaced_foreign_key_index]`
- Cost: None.
- Stored data: Existing indexes keep their names.
