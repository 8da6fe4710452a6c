# One `DROP TABLE` exceeded the server's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `guards/multi_database_ddl_exceeds_server_memory.py`
- Found by: the independent check of guards and bad input
- Symptom: A statement of 5 MB on 100 databases took almost 2 GiB under a limit of 512 MiB.
- Cause: Each database's change log gets the text, and nothing bounded the product.
- Fix: Beyond 32 MiB of repeated text the statement fails with error 1226 and changes nothing. Truncating the text would have given readers of the change log a wrong statement.
- Test: `tests/integration/test_schema_change_commits.py::test_long_statement_on_many_databases_is_refused`
- Cost: A new limit.
