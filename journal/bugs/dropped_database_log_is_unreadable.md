# A dropped database's change log could not be shown

- Status: fixed
- Kind: promise
- Reproducer: `operations/dropped_database_log_is_unreadable.py`
- Found by: the independent check of the operator's tools
- Symptom: After 1,500 `TRUNCATE`s of a wide table and `DROP DATABASE`, `log show` failed.
- Cause: The leak of `truncate_leaks_storage_quota` exceeded the size of the drop's annotation.
- Fix: That fix. If the annotation still lacks the definitions, they are read from the whole log, which fails only once retention has removed its start.
- Test: `tests/integration/test_table_versions.py::test_obsolete_definitions_leave_the_data_and_still_decode_the_log`
- Cost: A dropped database's log is read twice.
