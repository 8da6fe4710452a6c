# A `BEFORE INSERT` trigger changes the value of an omitted `TIMESTAMP`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The table has a `BEFORE INSERT` trigger, and a column `TIMESTAMP NOT NULL ON UPDATE CURRENT_TIMESTAMP` without a default. An insert that omits it stores the current time, and the trigger reads `NULL`; MariaDB has the zero date for both. A strict `INSERT … SELECT` gets error 1364, and succeeds in MariaDB.
- Cause: MariaDB gives a `NOT NULL` column with `ON UPDATE CURRENT_TIMESTAMP` the zero date as its default. Here it had none, so strict inserts without any trigger got error 1364 too, also for `DATETIME`.
- Fix: `ColumnDefinition::lacks_default` is false for such a column, also in existing tables. `SHOW CREATE TABLE` still prints no default.
- Test: `tests/differential/test_program_cases.py::test_case[omitted_columns]`
- Cost: None.
