# An import applied a binlog event with the settings of another moment

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After a table's comparison, a function deletes parent rows with `foreign_key_checks` both on and off, and tenantdb keeps other child rows than the source. Or `TRUNCATE "t"` is prepared under `ANSI_QUOTES` and executed without it, and tenantdb keeps the rows.
- Cause: MariaDB merges one statement's rows into an event with the first row's flags, and logs a prepared statement with the `sql_mode` of its execution.
- Fix: If a function or trigger of the account may change `foreign_key_checks`, an event with several parent rows and a possible cascade has its foreign key group compared again. A logged statement with double quotes is classified both with and without `ANSI_QUOTES`. Not covered: such a function in another database, for tables that the switch does not compare again.
- Test: `tests/imports/test_rows.py::test_event_with_the_settings_of_another_moment`
- Cost: An account with such a program and constant multi-row cascades exhausts its eight rounds.
