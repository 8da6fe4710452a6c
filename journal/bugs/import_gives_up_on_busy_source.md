# An import gave up on ordinary updates and virtual columns

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: An import exhausted its eight rounds if an unused procedure named `foreign_key_checks`, a trigger named `caller_id`, and the application updated two parent rows. It also failed for a `VIRTUAL` column with a JSON function, a plain text operand and a value that depends on the session or the time.
- Cause: The [check for uncertain cascades](import_misapplies_event_with_other_settings.md) matched substrings, and counted updates that cannot cascade. The [check for malformed JSON](import_changes_virtual_value_of_malformed_json.md) took every string column of the expression for a document.
- Fix: The first follows calls by whole names, and counts only deletions and changes of referenced columns under `CASCADE` or `SET NULL`. The second covers only nonempty values of columns that a function parses as JSON.
- Test: `tests/imports/test_rows.py::test_only_an_uncertain_cascade_causes_a_retry`, and in `test_definition_text.py`: `test_virtual_json_object_that_depends_on_the_session`, `test_virtual_json_column_that_depends_on_the_time` and `test_malformed_json_in_a_nested_call`
- Cost: The JSON check misses a column that reaches the document only as a later argument, as in `JSON_VALUE(CONCAT('[', body), '$[0]')`. A value that depends on the time or the session can still stop the import if its document is malformed.
