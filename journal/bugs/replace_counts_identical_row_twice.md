# REPLACE counted an identical row twice beside a unique BLOB

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The replay of MariaDB's test statements.
- Symptom: It reported 2 affected rows if the `BLOB` was NULL, and MariaDB 1.
- Cause: That key counted as one that could still conflict.
- Fix: It no longer does. Two other counts stay, as the independent check ruled. MariaDB counts the rows that a
  multi-table `UPDATE IGNORE` skips, against its help page. A cascading multi-table `DELETE` counts by the join
  order on both servers.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[replace_with_long_key]`
- Cost: None.
