# DESCRIBE listed the columns of a broken view

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: a follow-up of SQL leads
- Symptom: It showed a column that had been dropped.
- Cause: It fell back to the stored columns.
- Fix: It gives error 1356, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: as with MariaDB, `mariadb-dump` needs `--force` while a view is broken.
