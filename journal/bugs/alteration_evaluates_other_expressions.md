# Some alterations recompute `STORED` columns that MariaDB leaves stale

- Status: no bug
- Kind: wrong answer
- Reproducer: the tests
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: A new collation of an input, or its replacement by another column, recomputes a `STORED` column.
  MariaDB keeps the old values.
- Cause: The two servers copy a table for different alterations.
- Fix: None for these. An independent check confirmed that MariaDB's rows then contradict their definition: after
  `DROP x, ADD x INT DEFAULT 7`, a column `AS (x + 1)` is 2 there. Its next copy
  gives our values. The other differences are fixed: a table with checks or `STORED` columns is copied wherever MariaDB
  copies it, and otherwise no check is evaluated. Those rules came from 86 alterations, each run on both servers.
- Test: `tests/integration/test_mariadb_defects.py`;
  `tests/integration/test_queries.py::test_script_matches_mariadb[alteration_evaluation]`
- Cost: Widening an integer copies a table that has a check, a `JSON` column or a `STORED` column.
