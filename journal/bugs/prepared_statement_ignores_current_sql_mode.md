# A prepared statement ignored the current sql_mode

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/prepared_statement_ignores_current_sql_mode.py`
- Found by: the independent check "clients and connectors"
- Symptom: In strict mode it truncated values, because it had been prepared without.
- Cause: The whole `sql_mode` of the preparation applied to each execution.
- Fix: Only the flags that decide the syntax are kept.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[prepared_settings]`
- Cost: none
- Stored data: Truncated values cannot be recovered.
