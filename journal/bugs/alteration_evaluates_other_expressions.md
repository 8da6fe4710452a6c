# Some alterations evaluate other checks and STORED columns than MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/alteration_evaluates_other_expressions.sql`
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: A new collation recomputes the `STORED` columns that depend on it, whereas MariaDB keeps values that
  contradict their definition. The independent check also saw differences when an input column is replaced, and in
  `IGNORE` and nullable forms of `AUTO_INCREMENT` alterations. These were not reduced.
- Cause: The two servers copy a table for different alterations.
- Fix: Partial. A table with checks or `STORED` columns is now copied wherever MariaDB copies it, and otherwise no
  check is evaluated. That covers widened integers, restated `STORED` columns, column-level checks, and `VIRTUAL`
  columns beside other changes. The rules came from 86 alterations, each run on both servers. The new collation was
  not changed.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[alteration_evaluation]`; for the rest,
  `[alteration_evaluates_other_expressions]`
- Cost: Widening an integer copies a table that has a check, a `JSON` column or a `STORED` column.
