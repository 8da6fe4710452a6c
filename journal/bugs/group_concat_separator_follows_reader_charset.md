# A `GROUP_CONCAT` separator became '?' for a `latin1` client

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/group_concat_separator_follows_reader_charset.sql`
- Found by: The independent check of the SQL fixes.
- Symptom: It happened to a view's separator, and to a hexadecimal one.
- Cause: The binder converted it to the reading connection's character set.
- Fix: Text is converted to the result's character set, and a hexadecimal literal keeps its bytes.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[concatenating_aggregates]`
- Cost: None.
