# `FIND_IN_SET` respects a `SET` column's binary collation

- Status: no bug
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The differential test, prepared statements, seed 6300049.
- Symptom: For a `utf8mb4_bin` column with the member `'abc'`, `FIND_IN_SET('ABC', tags)` is 0. MariaDB finds it.
- Cause: MariaDB looks a constant up without the collation, but only if the column is named directly.
- Fix: None. Ignoring case was tried and undone: the independent client check found that it matched further rows through
  views and subqueries, where MariaDB gives 0 too.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[plan_dependent_values]`
- Cost: None.
