# `DEFAULT` reads NULL from a column whose default is a constant expression

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `d746fc5b`
- Symptom: The row gets NULL, and MariaDB the computed value. Conversely, an expression reads a `TEXT` column's literal default, which MariaDB has not yet assigned. 0.4.0 differs too.
- Cause: Inferred: MariaDB folds a constant into the default row, and `RowEditor::reset_row` presets only literals.
- Fix: Not attempted yet.
- Test: `tests/differential/test_open_write_bugs.py::test_write_equals_mariadbs[default_reads_null_for_constant_expression]`
