# Generated columns and default expressions ignored `div_precision_increment`

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: a follow-up of suspected bugs
- Symptom: With `div_precision_increment = 12`, a `DECIMAL(20, 12)` column `AS (a / b)` stored 0.333333333000 for 1 / 3, and MariaDB 0.333333333333.
  The import of such a table failed its comparison.
- Cause: A table's expressions were bound with fixed options, [so that they do not depend on the writer](generated_column_uses_writers_character_set.md).
  MariaDB uses the value of the session that has opened the table: after `FLUSH TABLES`, the same row got other digits.
- Fix: A table records the value of the session that gives it its first division, and keeps it while it has one. So no stored value changes, and existing
  tables keep 4. An import creates its tables with the source's global value.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[table_division_scale]`, `test_account_repair.py::test_alteration_keeps_the_division_scale`,
  `tests/imports/test_definitions.py::test_table_gets_the_division_scale_of_the_source`
- Cost: A table with another value than 4 has format version 5. An owner of 0.4.0 gives error 1030 for it, instead of storing fewer digits.
  As in MariaDB, a dump does not contain the value.
