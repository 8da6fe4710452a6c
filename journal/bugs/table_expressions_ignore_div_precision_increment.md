# Generated columns and default expressions ignore `div_precision_increment`

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: With `div_precision_increment = 12`, a `DECIMAL(20, 12)` column `AS (a / b)` stores 0.333333333000 for 1 / 3. MariaDB stores 0.333333333333.
- Cause: A table's expressions are bound with fixed options, [so that they do not depend on the writer](generated_column_uses_writers_character_set.md).
- Fix: Not attempted. Following the session would bring that bug back, so the table's definition would have to record the value.
- Test: `tests/differential/test_open_write_bugs.py::test_write_equals_mariadbs[table_expressions_ignore_div_precision_increment]`, expected to fail
- Cost: None.
