# Preparing `CHECK TABLE` or `SHOW` reports no columns, and preparing DDL keeps old warnings

- Status: fixed
- Kind: wrong answer
- Reproducer: MariaDB's client tests `prepare_simple` and `bug36004`
- Found by: the independent check of clients
- Symptom: `mysql_stmt_field_count()` was 0 until the execution. `SHOW WARNINGS` after the preparation listed an earlier statement's warnings.
- Cause: `Dispatcher::prepare_statement` only parsed the statements that the executor does not run.
- Fix: It describes table maintenance and the forms of `SHOW` that MariaDB describes, and clears the warnings for commands on tables. `SET STATEMENT`, `SET`, `DO` and `FLUSH` are still only parsed, as `docs/sql.md` says. Describing the statement inside `SET STATEMENT` would wait for metadata locks without the clause's timeouts.
- Test: `tests/integration/test_protocol_conformance.py::test_preparation_reports_columns_and_clears_warnings`
- Cost: `SHOW CREATE` of a missing object now fails on preparation, as in MariaDB.
