# In MariaDB, `DEFAULT` can read the previous row's value

- Status: open
- Kind: wrong answer
- Reproducer: `INSERT INTO t VALUES (DEFAULT, 5), (DEFAULT, 7)`, where the first column has `DEFAULT (b * 2)` and `b` is the second
- Found by: The test of [the order of `DEFAULT`](default_expression_siblings_differ.md).
- Symptom: In the second row, the expression reads the default of `b`. MariaDB reads the first row's 5.
- Cause: MariaDB seems not to reset its row buffer when an insert lists every column.
- Fix: None yet.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[default_keyword_reads_previous_row_in_mariadb]`, expected to fail
- Cost: None.
