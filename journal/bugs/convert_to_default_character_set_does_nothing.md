# CONVERT TO CHARACTER SET DEFAULT did nothing

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/convert_to_default_character_set_does_nothing.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: The table kept latin1, and later text was stored as question marks.
- Cause: The parser read `DEFAULT` as an absent name.
- Fix: It means the database's character set, or the server's in `ALTER DATABASE`. `COLLATE DEFAULT` means the
  character set's default collation.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
- Stored data: Run the statement again; characters already replaced are lost.
