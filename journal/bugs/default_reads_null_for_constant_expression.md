# `DEFAULT` read NULL from a column whose default is a constant expression

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `d746fc5b`
- Symptom: With `base INT DEFAULT (2 * 3)`, an insert whose `DEFAULT` or listed value read the unassigned `base` got NULL, and MariaDB 6. 0.4.0 differs too.
- Cause: MariaDB folds a constant into the default row. `RowEditor::reset_row` preset only literals, and constants that an earlier column's default reads.
- Fix: It also presets those that a listed value reads, unless they depend on the session, which MariaDB leaves NULL too.
  A `TEXT` column reads as its default. MariaDB reads the empty string there, which is neither the default nor a value of the row, and that is not followed.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[preset_defaults]`, and `test_mariadb_defects.py`, "unassigned text default"
- Cost: Such a default is evaluated twice for each row.
