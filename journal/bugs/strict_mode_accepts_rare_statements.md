# Strict mode accepted two kinds of statements that MariaDB refuses

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: The replay of MariaDB's test statements.
- Symptom: A `REPLACE` or upsert succeeded on a row whose old generated value is invalid, and so did the later
  rows of such a statement with invalid `VIRTUAL` values. With `foreign_key_checks=0`, `CREATE TABLE` accepted
  [a cascade into a `NOT NULL` column](cascade_into_not_null_is_accepted.md).
- Cause: MariaDB computes the old row again, and checks the key under either setting.
- Fix: `validate_conflicting_row` computes the old row again, except for values that an earlier release computed
  differently. A new table's keys are checked under either setting. Dumps still load, because they turn strict mode off.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[conflicts_with_invalid_generated_values]`,
  `[cascade_into_not_null]`
- Cost: A conflict evaluates the generated columns twice more. Only `UPDATE` or `DELETE` can correct such a row in strict mode.
