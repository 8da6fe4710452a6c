# A login with only routine or event privileges reads table definitions

- Status: fixed
- Kind: privilege
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: With only `EXECUTE`, `EVENT` or a routine privilege, `SHOW CREATE TABLE`, `SHOW COLUMNS` and `information_schema` show every table of the database.
- Cause: They required any privilege on the database. MariaDB requires one that applies to tables.
- Fix: `SessionLogin::can_see_tables`. `SHOW CREATE VIEW` also needs `SELECT`. `EXPLAIN` of a view still needs no `SHOW VIEW`, and names its tables.
- Test: `tests/integration/test_stored_programs.py::test_only_a_table_privilege_shows_tables`
- Cost: None.
