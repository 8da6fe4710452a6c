# Preparing `SET STATEMENT`, `SET`, `DO` or `FLUSH` did not resolve its tables

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a comparison of preparations with MariaDB
- Symptom: The preparation reported no columns and no missing table, and kept earlier warnings. The execution resolved the tables and reported the columns. f901cce does the same.
- Cause: `Dispatcher::prepare_statement` only parsed these statements.
- Fix: It binds the expressions of `SET` and `DO`. It describes the inner statement of `SET STATEMENT` under the clause's literal values, so that its `sql_mode` and timeouts apply. Other values could have an effect, and are evaluated only on execution.
- Test: In `tests/integration/test_protocol_conformance.py`: `test_preparation_resolves_nested_queries`, `test_preparation_reports_a_missing_nested_table` and `test_preparation_changes_no_variable`
- Cost: None.
