# `mysql_warning_count()` is 0 after an unbuffered fetch

- Status: fixed
- Kind: wrong answer
- Reproducer: MariaDB's client test `bug15510`
- Found by: the independent check of clients
- Symptom: After a prepared `SELECT 1 FROM DUAL WHERE 1 / 0` and `mysql_stmt_fetch()`, Connector/C counted no warning. `SHOW WARNINGS` listed it.
- Cause: Only the EOF packet after the rows had the count. MariaDB also sends the count so far in the one after the columns.
- Fix: So does `StreamingSink`.
- Test: `tests/integration/test_protocol_conformance.py::test_end_of_columns_counts_the_warnings_so_far`
- Cost: A partly sent result with a warning before its first row cannot continue between this release and f901cce.
