# Strict mode accepts two kinds of statements that MariaDB refuses

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/strict_mode_accepts_rare_statements.sql`
- Found by: The replay of MariaDB's test statements.
- Symptom: A `REPLACE` or upsert succeeds on a row whose old generated value is invalid. With
  `foreign_key_checks=0`, `CREATE TABLE` accepts [a cascade into a `NOT NULL`
  column](cascade_into_not_null_is_accepted.md). Each does what it says.
  After an upsert has updated a row, MariaDB also validates the `VIRTUAL` values of the rows that it inserts.
  For a self-referencing cascade, error 1833 differs in both directions if one statement makes both columns nullable,
  or if the key was added with `foreign_key_checks=0`.
- Cause: MariaDB computes the old row again, and checks the key under either setting.
- Fix: Partial: new values and checked keys are refused. The rest would block the statement that corrects such a
  row, and dumps of existing tables that are loaded in strict mode.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[strict_mode_accepts_rare_statements]`
- Cost: None.
