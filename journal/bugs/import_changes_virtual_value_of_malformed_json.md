# An import changes a virtual column that reads malformed JSON

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: `JSON_VALUE('{"a":1, }', '$.a')` in a `VIRTUAL` column is 1 at the source and `NULL` after the import, without a warning.
- Cause: MariaDB reads malformed JSON up to the fault, and tenantdb returns `NULL`, a [documented difference](../../docs/sql-functions.md). The comparison left out virtual columns, whose values can depend on the reader.
- Fix: The comparison and the binlog's tail check a virtual column that calls a JSON function, in the rows where a column that it parses as JSON is malformed ([limits](import_gives_up_on_busy_source.md)). On a difference the import stops before the switch, and names the condition that selects those rows. MariaDB's partial parsing was rejected: it would change the results under existing indexes and stored columns.
- Test: `tests/imports/test_definition_text.py::test_virtual_column_of_malformed_json`, which now expects the refusal, and `test_virtual_json_columns_with_equal_values`
- Cost: `JSON_VALID` on each such row, and one more statement for each of its changes. `--check` reads no rows, so it cannot predict the refusal.
