# An import changes a virtual column that reads malformed JSON

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: `JSON_VALUE('{"a":1, }', '$.a')` in a `VIRTUAL` column is 1 at the source and `NULL` after the import, without a warning.
- Cause: MariaDB reads malformed JSON up to the fault, and tenantdb returns `NULL`, a [documented difference](../../docs/sql-functions.md). The import succeeds all the same.
- Fix: Not attempted. It needs MariaDB's partial parsing, or a comparison of virtual columns. Correct the text at the source.
- Test: `tests/imports/test_definition_text.py::test_virtual_column_of_malformed_json`, expected to fail
- Cost: None.
