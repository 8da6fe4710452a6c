# `LOCATE` and `STRCMP` of `JSON_TYPE` ignored a binary collation

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: Under `utf8mb4_bin`, `LOCATE(JSON_TYPE('{}'), 'object')` was 1, and is 0 in MariaDB and f901cce. Conversely,
  `IFNULL(JSON_TYPE('{}'), '') = 'object'` was false.
- Cause: [An earlier fix](json_type_check_rejects_rows_in_bin_table.md) ignored case whenever `JSON_TYPE` itself came
  first. MariaDB's `LOCATE` starts from its second argument, and a non-ASCII literal keeps its own collation.
- Fix: One rule covers both, and passes the collation on to string results. The first version wrongly
  included `CONCAT`.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[json_type_collation]`
- Cost: None.
