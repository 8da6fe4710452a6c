# A `BEFORE INSERT` trigger changes the value of an omitted `TIMESTAMP`

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The table has a `BEFORE INSERT` trigger, and a column `TIMESTAMP NOT NULL ON UPDATE CURRENT_TIMESTAMP` without a default. An insert that omits it stores the current time, and the trigger reads `NULL`; MariaDB has the zero date for both. A strict `INSERT … SELECT` gets error 1364, and succeeds in MariaDB.
- Cause: By reading, `RowEditor::get_missing_value` marks the column as `NULL` for the trigger, and a `NULL` in a `TIMESTAMP` becomes the current time. MariaDB treats the column as having the zero date as its default.
- Fix: Not attempted.
- Test: `tests/differential/test_open_write_bugs.py::test_write_equals_mariadbs[trigger_changes_omitted_timestamp]`, expected to fail
- Cost: None.
