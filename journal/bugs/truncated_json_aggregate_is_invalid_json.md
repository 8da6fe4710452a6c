# JSON aggregates were invalid beyond `group_concat_max_len`

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/truncated_json_aggregate_is_invalid_json.sql`
- Found by: The independent check of clients and SQL.
- Symptom: The document ended inside a string.
- Cause: They were cut as `GROUP_CONCAT` is.
- Fix: `JSON_OBJECTAGG` ignores that limit. `JSON_ARRAYAGG` closes a cut string, and drops an element whose
  start is no value, where MariaDB's own result is invalid JSON.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[concatenating_aggregates]`
- Cost: None.
- Stored data: `JSON_VALID` finds stored results.
