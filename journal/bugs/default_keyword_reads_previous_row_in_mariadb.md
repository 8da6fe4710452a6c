# In MariaDB, `DEFAULT` can read the previous row's value

- Status: no bug; the test was wrong
- Kind: wrong answer
- Reproducer: `INSERT INTO t VALUES (DEFAULT, 5), (DEFAULT, 7)`, where the first column has `DEFAULT (b * 2)` and `b INT DEFAULT 3` is the second
- Found by: The test of [the order of `DEFAULT`](default_expression_siblings_differ.md).
- Symptom: In the second row, the expression reads the default of `b` and stores 6. MariaDB reads the first row's 5 and stores 10.
- Cause: MariaDB seems not to reset its row buffer. It stores 6 itself if the statement has a column list, if the rows come in two statements, or if the table
  has an invisible column. If `b` has no default, it stores NULL in both rows. So its result contradicts its own equivalent statements.
- Fix: None. Following it would store a value that derives from another row. The manual lists the difference.
- Test: `tests/integration/test_mariadb_defects.py`, "default of previous row". It replaces a test that expected MariaDB's result.
- Cost: None.
