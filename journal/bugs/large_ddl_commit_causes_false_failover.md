# One `DROP TABLE` made other accounts fail over

- Status: fixed
- Kind: promise
- Reproducer: `guards/large_ddl_commit_causes_false_failover.py`
- Found by: the independent check of guards and bad input
- Symptom: A statement of 5 MB on 100 databases appended 500 MB in one step.
- Cause: That of `multi_database_ddl_exceeds_server_memory`.
- Fix: The same.
- Test: `tests/integration/test_schema_change_commits.py::test_long_statement_on_many_databases_is_refused`
- Cost: None.
