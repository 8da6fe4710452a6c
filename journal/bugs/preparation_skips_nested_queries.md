# Preparing `SET STATEMENT`, `SET`, `DO` or `FLUSH` does not resolve its tables

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a comparison of preparations with MariaDB
- Symptom: The preparation reports no columns and no missing table, and keeps earlier warnings. The execution resolves the tables and reports the columns. f901cce does the same.
- Cause: `Dispatcher::prepare_statement` only parses these statements.
- Fix: None was built; [the fix for table commands](preparation_omits_columns_and_keeps_warnings.md) leaves them out. Describing only the inner statement was rejected, because it would ignore the clause's `sql_mode` and wait for metadata locks without its timeouts.
- Test: `tests/integration/test_protocol_conformance.py::test_preparation_resolves_nested_queries`, expected to fail
- Cost: None.
