# `DAYNAME` in a default has the table's collation

- Status: no bug
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison of the SQL fixes with MariaDB.
- Symptom: In MariaDB, `DAYNAME`, `MONTHNAME` and `DATE_FORMAT` in a default have the session's collation from the
  second `INSERT` on.
- Cause: [Expressions are bound under the table's collation](stored_literals_ignore_table_collation.md).
- Fix: None. MariaDB's first `INSERT` after it opens the table, also after `FLUSH TABLES`, agrees with ours. Following
  it would make stored values depend on a table cache. An independent check has confirmed that dependence.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[table_cache_dependent_values]`
- Cost: None.
